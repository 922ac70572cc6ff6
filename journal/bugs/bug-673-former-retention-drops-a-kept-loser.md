# Bug 673: A former retention removed the loser that a seal had kept

**Found by** a model tester, on real processes. The fixes of [bug 443](bug-443-loser-of-a-lost-version.md) left it, and 0.3.0 keeps no loser at all.

**How it showed.** A team's retention had gone from a day to 30, and it sent two versions of a span of last week. The one that lost was sealed, and the winner was lost. After the restore the span neither stood nor was listed.

**Cause.** An object of the lost and found was judged by every cutoff of its epoch, also by those that were lifted before its spans were sent. So the next tick dropped it.

**Fix** (`ledger/found.rs`, `worker/losers.rs`). The copy already judges each batch by the cutoffs since its own commit. So the seal notes its sequence number in the object, and only cutoffs from then on count. A tidied object keeps that number.

**Turned down.** Dating the object by the next epoch needs no field, but a retention that is lifted between the seal and the loss would bring expired spans back.

**Cost.** A field of format 6.

**Left.** Before the raise such a loser is still dropped, as most are under bug 443.

**Test.** `a_kept_loser_expires_only_by_…` in the simulation's `losses/losers.rs`. It fails without the fix, as does the tester's script. Its second case shows that a retention from after the seal still expires the loser.
