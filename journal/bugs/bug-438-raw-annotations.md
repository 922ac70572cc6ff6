# Bug 438: annotations that `accept-loss` kept raw never expired

A model tester found it, with a rotted bit in the last holder's journal.

**Cause.** A raw record was dated by its keys' starts, and an annotation's is after the year 2261. A record that could not be decoded got a new date with each rewrite.

**Fix.** Both count as being from the time of `accept-loss`, and a rewrite goes by the object's last time (`found/object.rs`, `found/tidy.rs`). It costs nothing.

**Second fix.** That made them expire one retention after the loss. Since [bug 330](bug-330-records-behind-a-gap.md) they are listed one by one, with their own times. A raw object with annotations that 0.3.0 wrote is taken apart at once.

**Test.** `test_annotations_behind_a_rotten_record_are_listed_and_expire` in `faults/test_left_behind.py`.
