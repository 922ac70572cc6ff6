# Bug 438: annotations that `accept-loss` kept raw never expired

A model tester found it, with a rotted bit in the last holder's journal.

**Cause.** A raw record was dated by its keys' starts, and an annotation's is after the year 2261. A record that could not be decoded got a new date with each rewrite.

**Fix.** Both count as being from the time of `accept-loss`, and a rewrite goes by the object's last time (`found/object.rs`, `found/tidy.rs`). It costs nothing.

**What is left.** They expire one retention after the loss, and not after they were saved. A raw object with annotations that 0.3.0 wrote keeps its dates until it is rewritten, as after a deletion. `lost-and-found discard --reason unreadable` removes it.

**Test.** `test_annotations_that_are_kept_raw_expire` in `faults/test_left_behind.py`, which fails on 0.3.0.
