# Bug 587: A restored cluster took its own replay for a client's write

**Found by** a model tester, on real processes.

**How it showed.** A cluster was restored from a checkpoint in which the replay after a loss was not final. It replayed an old version again, and the rescue then kept that in place of a later update.

**Cause.** The replay got a sequence number of the new epoch, and only rescues' commits were listed as not the team's own.

**Fix.** A replay of spans from before an earlier loss is listed with them (`ledger/replay.rs`). It needs format 6, as that list does.

**Test.** `faults/scripts/replay_after_a_restore_keeps_the_rescue_out.py`, which fails without the fix.
