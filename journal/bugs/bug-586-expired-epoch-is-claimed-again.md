# Bug 586: An epoch whose record had expired was claimed again

**Found by** a model tester, on real processes.

**How it showed.** A restored cluster lost `epochs/1` and was restored again. The rescue of unsealed spans then dropped an update and a removal, with status 0.

**Cause.** The last epoch was read only from those records, which are written once. All that the old cluster had sealed passed for "sent since the restore".

**Fix.** The last epoch is the greater of the records' and the checkpoints' (`bucket/epochs.rs`). That serves restores, losses, backups and clean stops alike.

**What is left.** An epoch that no checkpoint has yet depends on its record. That lasts from the claim until the cluster's first checkpoint, and no other object has the number meanwhile.

**Cost.** One more listing wherever the epoch is looked up, and the deed is read first unless the node runs already ([bug 617](bug-617-no-clean-stop-with-a-slowish-bucket.md)).

**Test.** `faults/scripts/restore_claims_an_expired_epoch_again.py`, which fails without the fix. `an_epoch_without_a_checkpoint_…` in the simulation's `restores/records.rs` is expected to fail.
