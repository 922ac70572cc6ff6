# Bug 465: the rescue undoes a newer write that equals the restored copy (open)

**Found by** a model tester, on real processes.

**How it showed.** A client set a span back to the backup's text on the new cluster. The rescue then put the old nodes' version over it.

**Cause.** An exact resend saves no copy, so the span keeps its sequence number from before the restore, and `--keep since-restore` goes by that.

**Attempt.** Two ways were worked out, and neither was built. The ledger remembers resends only above its floor, so a rescue can't ask it.
Letting a resend of an earlier epoch's copy stand changes a released command's effect. So it needs a new field in the commit, and would save every such resend anew after any loss.

**Test.** `test_the_rescue_keeps_a_newer_write_…` in `faults/test_rescue.py`, which is expected to fail.
