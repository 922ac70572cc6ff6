# Bug 386: Deleted text was in the bucket while none was pending

**Found by** two model testers.

**How it showed.** In three ways: a listing of versions that lagged, a crash in an upload without the permission to list uploads, and a PUT that landed over 20 s late.

**Cause.** A listing that did not show the deletion yet passed for nothing to erase. A refused listing of uploads was only logged. A late PUT is waited for for 20 s.

**Fix.** After a deletion, a listing counts only if it shows the marker (`Store::erase_deleted`). MinIO makes none for a name without versions, so a single DELETE tells whether there is one to wait for.

Where uploads may not be listed, each upload in parts writes its id under `uploads/` before its first part, and removes that when it ends. Sweeps abort the garbage that those notes name (`engine/src/store/unfinished.rs`).

**Cost.** One listing beside the start of each upload in parts, and one more in each sweep. Without the permission, also a write and a deletion for each.

**Failed attempt.** A refused listing of uploads was to keep deletions pending once a job had been given up. But `Ledger::abandoned` seems to rise in a quiet cluster too, so no deletion ended without that permission. It was taken out.

**What is left.** A PUT that lands over 20 s late brings its text back until the next look, 15 s later. Waiting out S3's 15 minutes would follow nearly every retried upload and every election, and give 429s to a team that deletes 52 traces a second. [Bug 68](bug-68-unfinished-and-late-uploads.md) says why no empty object can take the name. Neither was built.
An upload has no note if 0.3.0 began it, or if the permission is taken away afterwards. Notes for all uploads would close the latter, for a write and a deletion with each in every bucket.

This fix brought [bug 613](bug-613-sweeps-read-foreign-uploads.md), which moved the notes, and missed [bug 614](bug-614-minio-lists-no-upload.md).

**Test.** The script `lagging_listing_leaves_an_old_version`, and two tests in `faults/test_erasure_waits.py`. That of the late PUT is expected to fail. The other replaces one that required a deletion to stay pending though no upload in parts had begun, and looks at the bucket itself.
`an_upload_is_found_though_the_permission_…` in the engine's tests is expected to fail too.
