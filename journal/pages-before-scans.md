# Pages before scans

**Searches queue in two tiers. Pages go first by a lead that scans earn them, and scans' reads pass a window of bytes that yields to delay.**

## The problem

At full size, 60 counts took the p99 of 540 top 20s from 0.45 s to 3-4. Pages were refused at the store's door, and then waited behind the counts' bytes.
On three nodes, one count by an attribute took its own team's top 20s to seconds, by holding the CPU and all memory for steps.

In 0.4.0 only the doors told a scan from a page. The one guard on the link was 8 MiB for each core while pages read. That is 400 ms of queue on a link of 40 MB/s, and it did not apply on a node where no page had read for a second.

## Who goes first

| Design | Verdict |
|---|---|
| Pages always first | Not built. A flood of pages would starve other teams' counts |
| A class with a fixed small share | Not built. With an eighth, a count beside one team's flood takes eight times as long, which breaks promise 6 |
| Two flows for each team, with a long head start for pages | Not built. A flood would get that head start over quiet teams' pages too |
| **A lead** (`engine/src/fair/lead.rs`) | What scans are given, pages may take ahead of them, up to 100 ms of CPU. A flood uses that up. Scans then weigh as much as one team, and at least an eighth |

What is held can't be taken back, so scans may also start only within three quarters of the memory for steps and replies, and of the places for reads.
A page never joins a scan's read. The two seldom want the same bytes at once, and that is simpler than handing a read over.

A page that has had 512 ms of service becomes a scan. So do its parts on other nodes, once it has earned more than the usual deadline. No message changes, so old and new nodes agree.

What failed:

- **Even turns for a team's scans, in every budget, with the bound of three quarters also on results.** Under overload the door's test then answered 40% of capacity, and not 90%. The two were not measured apart. Both went.
- **Even turns on the link alone.** A count of 14 reads took 9 s behind its team's long ones. Now three turns in four go to the scan that has had least, and the fourth goes round. In simulation 30 reads take under 0.6 s, against 1.9.
- **Demoting by earned time on the page's own node.** Slices on a starved machine earn time, and so does a long chain of small reads. Both lost their second copies and their place.
- **Counting only half of pages' waiting reads at the scans' door,** so that an overload of pages lets more scans in. A throttled burst on 100 simulated nodes took 1.34 times its reads' time, against 1.10.

## The link

The store's times scatter from 30 to 100 ms, and the queue to be found is 20. A connection's round trip would be cleaner, but a kernel may put off its acknowledgment by 40 ms, and it shows no queue inside the store.
So the window (`engine/src/read/link/`) goes by the share of reads that pass the time which three in four usually meet. It also yields while pages and writes wait for the CPU, since a tunnel's cost shows nowhere else.

These are on simulated time, with a page of three rounds and scans that ask for 32 MB at once (`engine/tests/engine/scans.rs`). Alone a page takes 220-230 ms.

| | 0.4.0's engine | now |
|---|---|---|
| One node at 15 MB/s: the pages' median; the slowest, ms | 698; refused | 282; 363 |
| One node at 40 MB/s | | 263; 388 |
| Six nodes that share 100 MB/s | | 333; 456 |
| What scans get of those links | 80% of the first | 87%; 95%; 99% |
| Four nodes that share 50 MB/s, after 80 s: the median | 759 | 379 |
| A quiet team's count beside another's scans; it takes 244 alone | 565 | 448 |
| 14 counts of one team on 10 MB/s | all refused | all answered |

Wrong guesses, in order:

1. **Quadrupling each round.** A queue shows a round late, so the window overshot far. The store's limiter then seems to have taken that for proof, and held all reads to two at a time. Now it doubles or triples, remembers the size that made a queue, and background reads prove nothing to the limiter.
2. **A node at the least window may take what it sees for usual.** Nodes that share a link then adopt each other's queue: pages crept from 340 ms to 500 in 100 s. Capping the rise gave 490, since each pause between scans reset the cap. The cap's base now rises slowly too, which gave 344.
3. **Reads are calm when no scan is reading.** After an overload of pages, their own queue had become usual, and the window grew to 29 MB on a third of 100 MB/s. Nothing is learned now while the limiter is on. In simulation pages then take 306 ms, against 361, with the next change.
4. **A long read needs only 10 ms for each MB.** At full size one node's window stayed at its least for 28 s, and the largest team's counts waited for it. Its reads were 300-700 KB, and their times were not recorded.
   In simulation such reads on slow connections took 40 s where the link needs 5.2. They take 7.7 now: long reads get 40 ms for each MB, all reads get half as long again while no page reads, and few reads move the mean sooner.
   That patience costs a quiet team's count, which went from 303 ms to 410.
5. **A new node can start wide, and then learn the usual time.** That wasted a round, and a request counted as 16 KiB. A first scan of 1,000 small segments took 2.24 s where its rounds need 1.1. It takes 1.66 now that the node learns first, and a request counts as 4 KiB.

## On real nodes

Each figure is **one run**, on a machine under a load of 60-150, before the last three mends above. The new build also has that day's other changes to caches and counts.
Three nodes shared six cores. The narrow link was a token bucket on the loopback of a network namespace, so calls and ingest shared it.

| | 0.4.0 | now |
|---|---|---|
| Top 20s of ids beside their team's count by an attribute, at 5 TB: median; p99; refusals | 6.3 s; 11.6 s; 311 | 0.25 s; 0.48 s; 0 |
| The same again on those nodes | 0.21; 0.36; 0 | 0.20; 0.30; 0 |
| Bursts of 100 with counts at 3 TB, behind 100 MB/s: the top 20s' median; p99 | 1.0 s; 4.9 s | 0.6 s; 1.9-2.7 s (two runs) |
| Their slowest count | 9.7 s | **20-21 s** |

In those bursts the pages alone filled the link, so they show an overload and not scans' harm. Why 0.4.0 was quick the second time was not looked into.

On 100 machines, without ingest and before the last three mends, the top 20s' p99 was 1.07 s with counts and 0.63 without. One count got no answer in 30 s, for the fourth reason above.

## The main job, with ingest

A second run on 100 machines had all but the fifth mend. Ingest kept its rate. **The top 20s' p99 was 2.0 s, so the goal of 1 s is missed.** It was 6-8 s while one store was slow, and 1.8 s without counts.
Counts took 2.4-3.6 s at the median and 20 s at worst, and one of 180 got no answer in 30 s. These causes are inferred from the run's counters.

| Seen | Likely cause | Next step |
|---|---|---|
| The store's door refused 110 searches in a burst **without counts**, and 147-389 with them | The limiter takes late reads for a full link. On a node that is short of CPU, or beside one slow endpoint, fewer reads cure nothing | Keep the limiter for each endpoint, and leave the node's own delay out of a read's time. Count this door's refusals by tier |
| The window's peak was 25-37 MB on the median node, and 140-190 on the widest. In the first run it was mostly 2-5 | The fourth mend went too far. While no page reads on a node, it bears a long queue at stores that other nodes' pages need. One slow endpoint in twelve also makes too few reads late to shrink it | Bound the window by twice the bytes that land in a usual round trip, and keep one for each endpoint |
| Pages that were never refused still had a p99 of 1.95 s. The median node had 0.3 cores idle | Sending and the host took 0.75 of two cores, and the process's CPU without an owner as much as ingest | Give that CPU time [owners](costs-by-cause.md), and then cut it |

## What else stands in the way

- A scan ends with its slowest node, and each node finds its window alone. Nodes that share a link get uneven windows, from 0.7 to 7 MB in simulation.
- A store that turns 2 to 2.5 times as slow in the middle of a scan can hold the window at its least until the scan pauses.
- A lone scan needs a few round trips more than before to fill a fast link. That cost was not timed on real nodes.
- An overload of pages on a limited store keeps the scans' door there mostly shut.
- Merges and writes' lookups don't pass the window.
