# Searches while a node fails

## The problem

A node that froze cost each hop that met it the half second in which a call fails, and a search could meet it twice. Only calls for
segments of a short page were hedged, by the clock. Coordinators, tails, counts and the read barrier were not.

## When to hedge

| Option | Why not, or why |
|---|---|
| After a fixed time, at every hop | A healthy reply takes up to three rounds of reads, and a count more. Any limit that spares those is near the half second |
| Always ask two | Twice the CPU, and every tail would be rebuilt on a second holder |
| Fail calls after 200 ms | A false alarm then closes connections, breaks extents and moves writers |
| **When a ping goes unanswered** | The watchdog already pings after 100 ms of silence, so it costs no message. A false alarm costs a hedge |

The ping now goes on the connection of the calls, so one that is stuck on a large packet is noticed while the others work. A peer that answered a
ping slowly in the last 10 s gets that much longer. Writes ignore all this: moving a team to another writer stores its conversations again.

A node without the bucket answers pings, so short pages are still hedged by the clock, now at the coordinator too. That needed a second
limit. The allowance gives a hedge for twenty requests, and a search makes about a hundred reads, so every search could pay for its own hedge: when all
calls were slow, all were sent twice. A call is now late only at twice the recent mean.

On a starved machine pings go unanswered too, so hedges for quietness also stop while calls usually take over half a second.

## Measured

`burst --nodes 8 --size 600MB --memory-limit 1GiB --ingest-rate 15MB --lead-in 3 --bursts 4`, with `--fault` as named. The two builds of a row ran side by side, on a shared machine with two to three
times as much work as cores. Each cell is without and with these changes. The figures are for top 20s first sent to a live node. No answer was wrong.

| Fault | p95, ms | p99, ms | Store reads | CPU-seconds | Seconds waited for a core |
|---|---|---|---|---|---|
| none | 182, 180 | 227, 213 | 7,194, 8,325 | 29.7, 28.3 | 63, 56 |
| none | 216, 287 | 597, 597 | 8,086, 8,773 | 34.5, 33.2 | 32, 36 |
| freeze | 305, 225 | 499, 494 | 16,802, 17,246 | 64.0, 65.1 | 14, 16 |
| freeze | 711, 714 | 1,063, 1,032 | 18,644, 17,864 | 62.4, 60.3 | 207, 203 |
| kill | 585, 791 | 1,079, 1,452 | 15,228, 17,153 | 42.8, 44.6 | 121, 126 |
| kill, starved | 2,968, 5,944 | 3,673, 9,419 | 16,754, 21,248 | 35.5, 47.8 | 340, 676 |
| kill, starved | 12,236, 5,379 | 13,573, 6,513 | 15,060, 19,307 | 48.7, 35.0 | 808, 507 |
| kill, starved | 4,422, 8,080 | 5,836, 9,189 | 15,091, 21,614 | 53.1, 57.9 | 563, 633 |
| kill, starved; hedges stop when calls are slow, and a later build | 1,352, 1,482 | 2,201, 1,919 | 17,332, 20,460 | 46.0, 45.2 | 248, 281 |

Two more pairs, one with no fault and one with a freeze, took 5.6 to 8 s on both sides. Against `751130b` a freeze gave a p99 of 597 and 475 ms, and a kill 413 and 609.

So the gain in p99 is not shown here. With eight groups on eight nodes the victim usually leads one, and the election probably sets the p99. The starved kills led to the rule above.
Ordinary bursts made 8-16% more reads, probably because hot segments' pages are read by two owners. The changes were not measured one by one, nor on a quiet machine or with a zone lost.

## The warm second

The rule of one owner for each share of the team's bytes gave no second owner above about 50 segments. The newest segments now have two or more, in
different zones. Giving every segment two would double the tables, which at full size already fill the memory caches. So the copies are bounded at an eighth, and an older
segment's stand-in still starts cold. The number of copies follows the cluster's size and not the measured heat, since a burst of 3 s is over before tables could be fetched for it.

Views needed nothing, as a team's six coordinators all keep one. Tails have no standby.

## Sick nodes

The tests of [health](health.md) stay, since only the node itself can fail its `/readyz` and hand over what it leads. Real requests now feed them:

| Fault | Why it was missed | Now |
|---|---|---|
| Large packets dropped to the bucket | The ping and short reads passed | An answer counts only if no longer read is owed, and the test repeats that read |
| Two nodes pass large packets only to each other | One echo was enough | Half of the peers that answer a small echo must pass the large one |
| A disk hangs | No test | A write to the journal that has taken 1.5 s. At first that only handed over groups, and a flush took 41 s in the simulation, waiting for a seal on that node. It now sends jobs back too |
| The bucket fails 95% for all | One of four witnesses passed by chance | A witness must pass eight reads of eight |

Balance, lag and rest, crowding, spill and the warming of stand-ins all remain. `members/fares.rs` sees only searches, and a gateway sees too few
writes of each team to steer its writers.

## A backlog that does not drain

Not solved. `fleet --nodes 6 --memory-limit 1GiB --rate 45MB --teams 60 --connections 1500`, with two nodes frozen for 20 s, drained in 30 s in one run, and fell to 10-19 MB/s in another. The
machine was starved in that one, so it proves nothing. But the ingest doors that were looked at had all narrowed to 21 places while the pools used under a third of a core, and the restraint was making ingest rest. Those two are the first to test on a quiet machine.

## When a call is hedged in 0.3.0

A search doesn't wait for a node to be found dead, which takes half a second, or up to 2.5 s on a node that is short of CPU. It asks a second node as well, and takes the first answer.

| A call is hedged when | Which calls |
|---|---|
| Its node is *quiet*: it has sent nothing for 100 ms, and then leaves a ping unanswered for 100 ms more. A node whose answers were lately slow gets longer | Those to a coordinator, for segments and for unsealed spans, also of counts. A read of the ledger also goes through another voter |
| It takes twice as long as such calls lately do, and at least 270 ms (100 for the first call to a writer, 600 for large segments, 450 at a coordinator) | Those of a short page |

- While such calls usually take over half a second, as in an overload, no node is hedged or passed over for being quiet.
- Hedges of late calls share one allowance with second copies of reads, and stop on a node that is short of CPU. All are counted in `tidewrack_search_hedges_total`.
- New searches pass over a coordinator or searcher that is quiet.
- A team's newest segments, up to 16, have their tables cached on two nodes in different zones, or on one in sixteen of its searchers if that is more.
  The copies add at most an eighth to its tables.
- Another holder must rebuild the node's unsealed spans before it can search them, which takes up to 0.4 s of a fast core for each extent. So from a team's fifth quick search until a minute after it has fallen under two a second, a holder
  in another zone keeps all but the last few MB indexed. That is upkeep, and uses memory for tails only while there is room.
- If the node led a ledger group, that group's searches wait for an election: 450 to 600 ms if it is silent, and about 100 ms if its connections are refused. Writes are not hedged.
