# Bug 465: the rescue undoes a newer write that equals the restored copy

**Found by** a model tester, on real processes.

**How it showed.** A client set a span back to the backup's text on the new cluster. The rescue then put the old nodes' version over it.

**Cause.** An exact resend saves no copy, so the span keeps its sequence number from before the restore, and `--keep since-restore` goes by that.

**Fix** (`ledger/settle.rs`). A client's exact resend is saved anew if the standing copy is from before the last restore or loss, or [a rescue's](bug-461-second-rescue.md).

**Not taken.** Asking the ledger, which remembers resends only above its floor.

**Cost.** After a restore or loss, the first resend of an older span costs as much as an update.

**Second fix** (`ledger/rescued.rs`). That changes what a commit does, so it needs the raise. Until then the gateway has its part say that such a sealed copy has other content. Both releases then take the resend for an update.

**Left.** Before the raise it does not help if a node of 0.3.0 takes the request, or if the equal copy is a rescue's or was unsealed at an accepted loss.

**Tests.** `test_the_rescue_keeps_a_newer_write_…` in `faults/test_rescue.py`, and `faults/scripts/rescue_in_format_5_undoes_a_write_that_equals_the_backup.py`.
`faults/scripts/rescue_after_a_loss_undoes_an_equal_write_in_format_5.py` shows the gap after an accepted loss, and is expected to fail.
