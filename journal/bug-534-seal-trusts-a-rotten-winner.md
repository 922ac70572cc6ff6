# Bug 534: a seal dropped the loser of a version whose record had rotted

**Found by** a model tester, on real processes.

**How it showed.** A finished span's record was rotten on its last holder. The extent with its running version was sealed, and after `accept-loss` the span neither stood nor was listed.

**Cause.** The fix of bug 443 judged by the length of a holder's journal whether it has an extent.

**Fix** (`worker/losers.rs`). A holder counts only the records before the first whose last read failed. `Holds` stays as it was, since `accept-loss` would otherwise give up sound batches.

**Cost.** A new call in format 6.

**Left.** Rot that no read has found yet still counts as held. Until the format is raised, so does rot on another node than the one that seals.

**Test.** `faults/scripts/seal_drops_the_loser_of_a_rotten_version.py`.
