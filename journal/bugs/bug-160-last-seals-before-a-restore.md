# Bug 160: the rescue after a restore missed the last seals

**Found by** a model tester, on real processes.

**How it showed.** After a restore, `export --unsealed` exited with 0, and 3 of 20 teams had none of their spans. The new cluster deleted their segments within 30 s.

**Cause.** The old ledger had the extents as sealed, and no checkpoint had their segments. Holders keep such extents, but nothing said which of their batches stood.

**Fix** (`ledger/unsecured.rs`). The ledger remembers each sealed extent, with its marks and deletions, until a leader reports a checkpoint that has the seal. `export --unsealed` reads those from the journals too.
Holders drop an extent by that same report, so the ledger never names one that they have let go. If it can't be read, the export fails.

**Not taken.** Having the new cluster keep unknown segments for longer. That only moves the deadline, and keeps deleted traces in the bucket.

**Cost.** One small ledger record for each checkpoint. Journals keep an extent up to a second longer, and the ledger a seal's marks for about 6 s.

**Test.** `the_rescue_has_the_seals_that_no_checkpoint_had` in the simulation's `restores/unawares.rs`.
