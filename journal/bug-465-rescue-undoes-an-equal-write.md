# Bug 465: the rescue undoes a newer write that equals the restored copy

**Found by** a model tester, on real processes.

**How it showed.** A client set a span back to the backup's text on the new cluster. The rescue then put the old nodes' version over it.

**Cause.** An exact resend saves no copy, so the span keeps its sequence number from before the restore, and `--keep since-restore` goes by that.

**Fix** (`ledger/settle.rs`). A client's exact resend is saved anew if the standing copy is from before the last restore or loss, or [a rescue's](bug-461-second-rescue.md).

**Not taken.** Asking the ledger, which remembers resends only above its floor.

**Cost.** After a restore or loss, the first resend of an older span costs as much as an update.

**Left.** It changes what a commit does, so it holds only once the format is raised.

**Test.** `test_the_rescue_keeps_a_newer_write_…` in `faults/test_rescue.py`.

**What is left** shows in `faults/scripts/rescue_in_format_5_undoes_a_write_that_equals_the_backup.py`, which is expected to fail.
