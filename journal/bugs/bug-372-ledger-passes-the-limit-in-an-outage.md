# Bug 372: In an outage of the bucket, the ledger passed the memory limit

**Found by** a model tester, on real processes.

**How it showed.** A voter of 1 GiB beside two of 24 GiB reached 1.1 GiB. So did three nodes of 1 GiB with 64 groups.

**Cause.** A group's budget came from its leader's memory alone. Each group also had an eighth of the share, however many there were.

**Fix** (`upkeep/budgets.rs`). A leader takes the least of what its voters have left, for spans, extents, deleted ids and the catalog. A team may have no more than is left of two shares on any voter, or else an equal part of one.
That made three shares at most, until bug 533 added a half. The leader only lowers the budget in its ticks, and a node's size follows from its profile's memory for merges, so this works in format 5.

Two parts need format 6. A leader asks about its voters' groups that it does not host. And past two and a half shares a request must fit whole in its team's allowance, since thousands of teams could each pass it by one request.

**Cost.** A cluster of mixed sizes bears an outage only as long as its smallest voter does.

**Tests.** `a_backlog_is_bounded_by_the_smallest_voter_…` in the simulation's `outages.rs`, and the unit test of `ledger/allowance.rs`.

`in_format_5_teams_stay_within_their_allowances` shows what is left, and is expected to fail.
