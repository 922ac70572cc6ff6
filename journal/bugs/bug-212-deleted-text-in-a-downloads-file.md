# Bug 212: A deleted trace's text stayed in a slow download's file

**Found by** a model tester. The fix of bug 171 made it.

**How it showed.** A trace was deleted during a slow download. Once no deletion was pending, the node's temporary file still had its text.

**Cause.** The file lasts as long as the client takes, and no deletion knew of it.

**Fix.** It is encrypted with AES-GCM, under a random key that is only in memory (`cluster/src/read/aside.rs`). That also covers expiry, a deleted team, a node that is cut off, and the file's freed blocks.
Breaking the download off would have needed a check for each of those. The download began before the deletion, so it still gets the span.

**Test.** `a_slow_download_keeps_no_text_of_a_deleted_trace_on_disk` in `faults/test_large_inputs.py`.
