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

On a starved machine pings go unanswered too. In one pair of runs with three times as much work as cores, a burst with a killed node took 48 CPU-seconds with these hedges and 36 without. That may
have been noise, but hedges for quietness now stop as well while calls usually take over half a second.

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
