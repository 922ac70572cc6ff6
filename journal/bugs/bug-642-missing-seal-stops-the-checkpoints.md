# Bug 642: One missing seal beside a merge stopped the erasure of a whole ledger group

**Found by** a model tester, on real processes. No release has it.

**How it showed.** Another team of the group deleted a trace. Its text stayed in the bucket, and `erasure_refused` was null.

**Cause.** No checkpoint takes the place of one whose segments may stand in for a missing one. That check still guessed by the jobs' numbers, which [bug 588](bug-588-missing-segment-keeps-other-text.md) had ended only for the collector. So it took the seal for a successor of the merge's inputs.
And a round that failed at its checkpoint reported nothing.

**Fix** (`upkeep/successors.rs`). The check goes by what the ledger remembers of each swap. The status names a missing merge that stops the checkpoints.

The tester's script still failed then, since the ledger notes swaps only once it has been told the date, and a new leader's second try at that came after 2 s. It now comes sooner.

**Left.** The guess remains before format 6. While a merge is really missing, none of the group's text is erased, since the checkpoint that is kept needs it.

**Cost.** None.

**Tests.** The last two of the simulation's `losses/kept.rs`, each of which fails without its half of the fix. The first used to pass without: it held the writes of checkpoints, and one with the merge and without the seal landed in the end.
`faults/scripts/missing_seal_beside_a_merge_stops_erasure_in_format_5.py` shows the gap before the raise, and is expected to fail.
