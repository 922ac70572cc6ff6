# Bug 588: A missing segment keeps another's deleted text after a change of leader

**Found by** a model tester, on real processes.

**How it showed.** A newer segment was missing. An older one was rewritten for a deletion, and the leader changed before its old object had gone. That stayed, with the text.

**Cause.** A new leader takes every object of a later job for a [successor](bug-304-deleting-a-lagging-replicas-only-copies.md) of its garbage.

**Fix.** None yet.

**Test.** `faults/scripts/missing_segment_keeps_others_deleted_text_after_a_restart.py`, which is expected to fail.
