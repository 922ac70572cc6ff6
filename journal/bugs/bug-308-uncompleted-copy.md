# Bug 308: `backup` vouched for a copy that was never completed

**Found by** a model tester, on real processes.

**How it showed.** A backup had a damaged copy of a segment of 8 MB. While a run replaced it, one `CompleteMultipartUpload` got a 503. The run exited with 0 and counted the object as copied, and `restore` found it corrupt.

**Cause.** A completion that fails may have worked, so the upload asked whether the object exists. In a repair the old object answers that. All parts had been checked by the store, so nothing was read back.

**Fix.** Only a completion that the store has confirmed spares the read (`engine/src/store/upload.rs`). After any other, the object is read through, and the upload is aborted so that no parts stay. A copy that turns out damaged is sent again, as before.
Seals, merges and the nodes' copies share that code.

**Cost.** One more read of an object whose completion lost its reply.

**Test.** `a_damaged_copy_is_replaced_though_the_store_refuses_to_complete_an_upload` in `faults/test_backup_runs.py`, which fails on 0.3.0.
