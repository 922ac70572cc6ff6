# Odd times, and pages across teams

## Spans with odd times

A segment is ruled out by its start times. One span from a clock that is a day fast in each seal made every segment the newest, so a top 20 read them all. With 1% of spans up to six hours late,
a window of five minutes visited 24 of 48 segments instead of 1.4. Spans that were ahead of the *node's* clock were already [sealed apart](resend-check.md), but that misses late ones, and any in a replay of old data.

| Option | Verdict |
|---|---|
| More gaps in a segment's record | The fast span is a real candidate. No bound on times can say that it does not match |
| Bounds that leave out the outliers | Not exact |
| Part rows by time in merges | Every merge would have two outputs, and small segments would stay stretched |
| **Seal them apart, and merge them only with their like** | Chosen. The class of segments exists, so no stored byte changes |

A span is odd if it lies wholly outside the times at which the bulk of its seal ends: further from their median than 15 minutes, and than eight times the middle half's width (`index/src/seal/apart.rs`).
Ends are used since a span is sent when it ends, so a long one stays with its trace. A backfill in no order has a wide middle half, and stays whole. Seals of under 64 spans are left alone.

It costs a team with odd times one more small segment for each seal. Late and fast spans share a class, so a top 20 of a team that has both reads all its odd segments: 1% of them, if 1% of spans are odd.
A backfill in no order still defeats time bounds.

With one fast span in each of 200 seals, a top 20 read 200 segments with 1,034 requests. It now reads 13 with 68, as many segments as without that span. Late spans were tested in a seal, but not measured on a node.

## Pages across teams

A top 20 across 100 idle teams probed a segment of each: 911 requests, against 19 for one team.

| Option | Verdict |
|---|---|
| Ask each team for its newest time first | One more call for each team. And a busy team's newest time is now, whatever matches |
| **Probe the largest √n teams, and give the others only the times that can still enter the page** | Chosen. Each team is still probed once, and its view rules out older segments without a read |

If teams' matches lie at different times, about 2√n teams are read. In the simulation that is at most 8 of 25. If all have matches up to the same moment, all are still read.
A page that the first teams can't fill waits for one more look in directories, so queries with ids skip the step. So do counts, pages by trace and `TRACE`.
