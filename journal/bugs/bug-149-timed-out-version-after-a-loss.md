# Bug 149: `accept-loss` put a timed-out version over an acknowledged one

**Found by** a model tester, on real processes.

**How it showed.** Version 1 of a span timed out, and version 2 with the same end was acknowledged. After a power cut and the loss of one disk of three, `accept-loss` brought version 1 back for good.

**Cause.** Nothing in the journals said in which order [strays](bug-102-holders-spans-dropped.md) were committed, or whether.

**First fix, in part.** Each log record got a note with the sequence number that its gateway had seen, and strays went by that. It is exact between acknowledged requests. But a failed request through a gateway that knew of every commit outranked a later one through a gateway that was behind.

**Fix** (`ledger/notes.rs`). Order matters only between *rivals*: copies of one span with equal ends. A request that meets a rival, in the ledger or in its own extent, writes a *receipt* with its sequence number before it is acknowledged.
[Bug 193](bug-193-paused-gateways-version-after-a-loss.md) has since made the rules for a request without one stricter.
The receipt is its place. Any other request was the first or was never acknowledged, and takes the earliest place that it can have had. A request that failed before another began has seen less than that one's receipt, so it yields.

| Case | Now |
|---|---|
| A failed version, then an update, an exact resend or a retry, through any gateway and writer | The later one has a receipt |
| A failed version, then the span's first copy in the same extent | The writer sees the rival, so it has a receipt too |
| The same in another extent, or a failed part that reaches its writer late | Neither has a receipt, and the one that began later stands. A batch inherits a place from its extent only as far as that was known when it began |
| The later one is an exact resend that the checkpoint has | Checkpoints name up to 1,024 resent spans of a team, and have the number of the last other resend (`ledger/account/resends.rs`). A stray without a receipt that is older than that replaces no equal end |
| The failed one is in the end of a deposed leader's log | See [bug 152](bug-152-deposed-leaders-log.md) |
| Records of released formats have no note | They are taken to follow their extent's earlier commits, but never a commit of a later batch |

## What can't be known

1. **Two rivals without receipts.** F and V have a span that the team has never saved, and go to two extents through two gateways. In one history F fails, and V is then acknowledged. In the other V fails, and F is then acknowledged.
   The one commit is in the lost end, and no node has seen both requests. So every remaining disk is the same in both, but for the clock readings, which wrong clocks can make the same too. The clocks decide, and the report counts those spans.
   If receipts may be lost, the same holds in one extent if the failed part arrives last: an update without its receipt looks like that.
2. **A receipt may be lost** with a majority of the holders. A batch without one is then either a failed request or an acknowledged update. It replaces what it is known to follow, so that no acknowledged version yields to a guess,
   and an unnamed resend does not count against it. The report says when so many holders are lost.

**Not taken.** A receipt for every request would settle the first case, but adds a round to the journals to every write, and leaves the second. Dropping all strays if most voters survive: an old disk looks whole.
Going by the clocks alone: two acknowledged versions may be a millisecond apart.

**Cost.** About 35 bytes in each log record, in format 4. A request with an update of equal end or an exact resend waits for one more small write to the journals. A writer looks each span up in its extent.
`accept-loss` reads the unlisted records once more, and holds 16 bytes for each of their spans.

**Tests.** The simulation's `losses/versions.rs`; in `losses/strays.rs`, `a_request_that_was_given_up_…`, `the_last_acknowledged_version_stands_…` and `a_second_loss_keeps_…`; those of `ledger/notes.rs`; and
`a_timed_out_version_does_not_undo_a_later_resend_after_a_loss` in `faults/test_accept_loss.py`.
