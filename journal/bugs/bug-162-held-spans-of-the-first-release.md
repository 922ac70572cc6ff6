# Bug 162: from a checkpoint of 0.1.0, `accept-loss` dropped spans that all holders had

**Found by** a model tester, on real processes.

**How it showed.** The ledger nodes of a cluster of 0.1.0 were lost. After `accept-loss`, 1,693 acknowledged spans were missing, and it said "Gave up 0".

**Cause.** Reading a state of format 1 marks every extent as closed, and a closed extent has no strays.

**Fix** (`ledger/strays.rs`). An extent of format 1 counts as having been open, until its team has been through a loss.

**Not taken.** Keeping the flag in the conversion. Members replay logs of formats 2 and 3 on top of it, so it must stay as released.

**Cost.** Refused batches of an extent that 0.1.0 had really closed are saved too.

**Test.** `batches_beyond_a_checkpoint_of_the_first_release_may_have_been_committed` in `earlier/ledger/v1/tests.rs`.
