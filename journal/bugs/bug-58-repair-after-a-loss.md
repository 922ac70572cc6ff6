# Bug 58: after a loss, one missing segment stopped a team's writes, and status counted too few

**Found by** two model testers, on real processes.

**How it showed.** After `accept-loss`, every write of a team got "being repaired" for as long as one segment was missing. For another team, status said 1 span where a search counted 51.

**Cause.** The repair read every segment that covered a doubtful mark's start time, and began again if one failed. It asked only whether a mark's replacement was left. So a mark whose own copy
was lost stayed for good, and status subtracted it.

**Fix.** The repair asks about both copies, and only segments whose sequence numbers can have them. If one of those is damaged, its marks stay *undecided*, and the team goes on. No job applies such a mark, and
an exact resend is stored again meanwhile. They are decided once no segment is damaged.

**Not done.** Removing such a mark at once would show two copies when the segment is back. Keeping it for good would hide a span whose replacement was lost.

**Cost.** Such a span stays hidden for up to five minutes after the segment is put back. A field and two commands in format 4.

**Tests.** The simulation's `losses/repairs.rs`, and `a_missing_segment_does_not_stop_writes_after_a_loss` and `status_counts_all_spans_after_a_loss` in `faults/test_accept_loss.py`.
