# Each segment of a scan is done once

## The problem

At full size, 0.4.0 read 90-138 GB for a burst whose answers reported 13-17. The 15 slowest counts were sent 96 times. Counting each read by who had asked for it showed three losses.

- One searcher's refusal threw away the work of all the others.
- A client sends a copy after 6 s of silence, and the nodes computed each copy.
- A request began up to 512 segments on each node. They outgrew the memory for steps, waited for each other, and were all lost together.

A quiet node's whole part also went to other nodes, which were cold.

## What was built

| | Where |
|---|---|
| A segment's result is kept by team, question, segment and visible rows. A later request takes it over, or joins the search that is under way | `read/serve/once/` |
| A segment that has begun is a task of its own. A plain count's has 3 s and a little CPU time to finish after its last request has left | the same |
| A scan picks among a segment's owners by a hash of its query, so every coordinator picks the same | `read/scatter/owners.rs` |
| One gate bounds the segments of all scans on a node, by their memory and by the cores. Each scan has one segment beside that | `engine/src/gate.rs` |
| A searcher's line refuses only a new scan that has hardly begun, and never one that goes on from an earlier try. Nothing is refused on a guess at its pace beside others | `read/serve/part.rs` |
| A scan's part stays with a quiet node. It moves when the call fails or the node loses all its weight | `read/scatter/hedge.rs` |

The key has no snapshot number, since ingest moves that all the time. It has the segment's record, its marks, the cutoff if that falls inside it, and the last change that the snapshot sees.
Deleted traces and the traces of a `TRACE(...)` are not in the key either. If they differ, one small search asks whether the segment has any trace of the difference. That rule is from [bug 87](bugs/bug-87-count-starts-again.md), whose mechanism this replaces.
The key has the segment's own id, so two aliases of the rig share nothing.

## Options

| | Result |
|---|---|
| Share only finished results between requests | A prototype took a local burst from 61 GB to 45. Unfinished segments were still lost |
| Refuse no count that has worked, and hedge none | 57 GB for 61. The refusals moved to the coordinator |
| Limit each of a scan's waits, in place of their sum | Built, and dropped before it ran. No admitted scan would be refused, but it weakens promise 5. The sum stays, and its refusal now loses no segment |
| Wait 1.5 s more for a node that has lost all its weight | A scenario failed: a count beside a node that suddenly starves took 2.4 s, where 1.5 are allowed |
| Add the reused cost to a reply's own figures | A repeated count would report reads that were never made, and be billed for them. So `stats.reused` is apart |
| Drop results once a count is answered | A searcher can't know that without another message |
| Send a node's part in pieces, so that its failure loses only the unfinished ones | Not built. At full size a part is about 80 segments, which all begin at once |

`stats.reused` travels after the end of a reply, where 0.4.0 ignores it (`base/appended.rs`). Its cost for one segment is what the request spent since the segment before, so only the sum is exact.

## Measured

In the simulation a count of 120 cold segments reads 240 pages. It reads just those with a retry at another coordinator, three copies, a hedge, or a searcher that pauses for 300 ms. Six counts that are refused for their waits and come again read six times that.

One run at full size had this change together with the plan of tables and the class for scans. This is its burst with counts and without ingest, beside the two of 0.4.0.

| | 0.4.0 | now |
|---|---|---|
| GB that the nodes read | 90-138 | 30.0 |
| GB that the answers report | 13-17 | 13.6 |
| GB that one count had gathered which got no answer in 30 s | | 11.4 |
| Read for each byte that those needed | about 7 | 1.2 |

Six counts of the largest team took 15-29 s and three or four tries each. The tries that answered reused 96% or more of their bytes. The last to end all waited for one node, whose window on the link to the store had stayed near its floor.

The same burst on 18 local nodes showed no ratio worth having, since compilers left them about five cores. Of 601 searches 25 and 27 failed, and 165 with 0.4.0.

The changes were not measured one by one, but for the first prototype.

## Wrong guesses

- That 128 segments for each core, at a guessed 1 MiB each, were enough. A cold count of 1,000 tiny segments on one node then took 2.5 s, and was refused too late for a node that never answered. A small segment now counts for less.
- That with results kept, the searchers' line for scans could go. It helps no client that does not come again. In an overload by distinct tables, three starved nodes then answered 1 in 25 s, and 0.4.0 answered 22. With the line back they answered 16, in a build with assertions. Each is one run.
- That every scan should finish its segments after its client has left. Clients that hung up on tables were then billed a third more than in 0.4.0, so only plain counts do now. That was not measured again, or apart from the line.
- That the 20.7 GB which that run counted as done in vain were searches that failed to join. Half were the count that got no answer. Most of the rest were first tries that lost to their own copies, which had taken over their results.

## What it costs, and what is left

- Results take up to half as much as the share for searches, for a minute. At full size that was 0.4 MB on the median node.
- A repeated count is nearly free, so a test that floods with counts must make each distinct.
- The counters of work in vain include a dropped try's results, even if a later try takes them over.
- Tails and directories are searched again on each try.
- A node that fails or loses all its weight takes its finished results with it, and its stand-ins are cold.
- The door does not know what a scan will cost, and a retry does not go ahead of new scans.
