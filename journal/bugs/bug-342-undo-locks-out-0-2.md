# Bug 342: `restore --undo` left a bucket closed to 0.2.0

**Found by** a model tester, on real processes.

**How it showed.** After a rehearsal, the nodes of 0.2.0 exited with "the bucket's charter has format 5".

**Cause.** Every new deed was written in the oldest format of this build, or a later one.

**Fix.** The deeds of a restore and its undo keep the bucket's format (`Deed::hand_over`). The first node to start raises it.

**Cost.** A node that takes a bucket over from 0.2.0 writes one more deed.

**Test.** `faults/scripts/undone_restore_locks_out_release_0_2.py`.
