# Bug 534: a seal dropped the loser of a version whose record had rotted

**Found by** a model tester, on real processes.

**How it showed.** A finished span's record was rotten on its last holder. The extent with its running version was sealed, and after `accept-loss` the span neither stood nor was listed.

**Cause.** The fix of bug 443 judged by the length of a holder's journal whether it has an extent.

**Fix** (`worker/losers.rs`). A holder counts only the records before the first whose last read failed. `Holds` stays as it was, since `accept-loss` would otherwise give up sound batches.

**Second fix.** Rot that no read had found still counted as held. Reading every other extent for each seal would take as long as the backlog. So most of an extent's holders must now say that they have it, and one's word is not enough.

**Cost.** A new call in format 6. While a holder is down and another lacks a record, a seal with losers copies them in vain.

**Left.** Before format 6 the loser is gone if most holders' copies rot unnoticed and the rest are lost. From then on [it is kept whatever they say](bug-443-loser-of-a-lost-version.md).

**Tests.** `faults/scripts/seal_drops_the_loser_of_a_rotten_version.py`, and the two `a_seal_keeps_a_loser_…` in the simulation's `losses/losers.rs`, of which one fails without the first fix and both without the second. They play format 5, since in format 6 such a loser is kept whatever the holders say.
