# Getting ready for a thousand machines

## The problem

The main job was to run once on about 950 machines, most of one core, with twelve stores. Their links are tunnels, on which a first packet to a peer can take seconds after half a minute without one.
No build had run there, and a minute costs 19 core-hours. So the product and the job were read for all that grows with nodes, and then run as processes, one for each machine ([`scale/crowd.sh`](../scale/crowd.sh)).
[A shim](../experiments/first-packets/README.md) played the tunnels: each node sets up 200 a second, which is a guess.

**A thousand processes now join in 50 s, warm and take a rising ingest. They have not been through a burst or a lost zone with this build:** the one run that got so far was out of CPU five seconds before its first burst.

## What grew

Only the rows that say *run* were seen to fail. The others are by reading and arithmetic, and **no change was measured by itself.**

| What grew | Found by | Now |
|---|---|---|
| Each node kept 32 or 64 connections ready to each endpoint. That is 33,600 on a store that may have 20,000 files | Reading | Over 128 nodes share what 128 would keep, and let their spare ones go sooner. The test store closes its oldest before it runs out |
| Newcomers that wait for their turn call the founders, and so slow the admission that they wait for | Run | The job starts a hundred at a time. One that the root leader answers no longer echoes all voters at each probe of `/readyz`. A voter looks for 32 tokens at once |
| The founders fetched all tables while they served the newcomers, and homes moved with every few nodes | The readings of a hundred machines | Homes and lists wait while many nodes join, and for 5 s after a founding (`members/growth.rs`). 140-150 processes read 0.5 GB where they had read 0.8-1.1 |
| The founders vote in all groups until no member has changed for 5 s | The same | They shed seats once each could have a node. **That needs a round that admits nobody, and the thousand's start had none** |
| A new leader called every node at once, also those with no lists | Reading | 128 a round that have lists and 32 that have none, and no newcomer that has none |
| Each coordinator kept connections to the first 128 members by address, which would have had 950 each | Reading | Only to its teams' voters, writers and searchers, unless the cluster is small. Each gets an echo every 25 s, where it was 60 |
| Past 384 idle connections, a node had any closed after 5 s. A gateway calls a large team's writer every 20 s | Reading | After 30 s |
| A leader sized a team's writers by its own cores | Reading | By the median node's |
| Voters were drawn by lot | Reading | Larger nodes go first |
| At the start of ingest each leader gets 950 first packets in about 3 s | Arithmetic | The job has `--ramp`. That spares the product a test, and must be said beside a run's figures |

The first version of the fifth told a node that had restarted nothing, though it had lists. The simulation found that.

## The runs

All are of builds without link-time optimization and with assertions, with TLS and the shim, beside compilers. Ingest was in small requests, and history was of the small rig. Each column is one run, and rates are a second.

| | 150 nodes, 4 groups, 2 stores, 5 cores | 1,000 nodes, 16 groups, 12 stores, about 20 cores |
|---|---|---|
| All were ready after, s | 20 | 50 |
| While they joined: the busiest node's messages; its cores | 481; 0.12 | 3,488; 0.44 |
| Before ingest: the median node's messages; dials; cores | 4.7; under 0.01; 0.006 | 5.0; under 0.01; 0.007 |
| The busiest node's messages | 75 | 349 |
| Requests of spans | about 15 | about 350 |
| Beside those: the median node's messages; dials | 5.6; 0.2 | 9.5; 0.7 |
| The busiest node's messages; dials | 132; 1.2 | 650; 36 |
| Acknowledgments' p99, ms | 350 | 450-650 |
| A burst | 50 searches, all right | Not reached |

So the median node's own cost is flat, and the busiest node's is not. There was no run of 300.

### The first thousand never formed

It had all changes but those to joining, and started 25 nodes a second whatever became of them. After 80 s the roster had 109 members, of which one had joined. Each waiting node made 3 dials and about 12 calls a second, and the first store had 10,000 connections.
The founders got only 0.11-0.17 cores each there, which a real machine would have given them several times over. But a hundred real machines had kept their founders 85-90% busy while they joined, so the same was likely at 950.

**An operator who starts a thousand at once may still meet this.** Nothing in the product tells newcomers to wait longer.

### What stopped the second

At 35 s into its ingest, with 17 GB of memory still free, the leaders and the busiest writers all fell silent within 100 ms. They had been getting 0.04-0.18 cores, and now got 0.014-0.022, as did every other node. No core had been idle since the ramp began.
Once most of a thousand processes are runnable, each gets a thousandth, and a leader needs ten times that. Their callers then dial other voters, so dials rose from 1,500 a second to 8,000 and sockets from 280,000 to 520,000. The run was ended 15 s later for want of memory.

So one machine can't hold this without headroom, and says little of machines that have their own cores. It does show what a slow leader sets off: five times the dials. Whether real tunnels can start that is left to the real run.

## A short hang on a full core

`hundred_nodes_stay_down_after_a_short_hang.py` ([bug 420](bugs/bug-420-trouble-outlasts-its-cause.md)) ran on `ddb1b497`, before these changes, with all nodes on one core.

| Nodes, and the fault of 8 s | Cores before | Requests that failed within 15 s | Later |
|---|---|---|---|
| 100; the bucket hangs | 0.40 | 24 of 103 | None of 270 |
| 80; a zone pauses | 0.49 | 37 of 99 | None of 270 |
| 100; a zone pauses | 0.88 | It was failing before the fault | |

Both that could be judged recovered. The bug stays open, since 130 were not tried and the collapse above is of its kind. Nothing was done for bug 421.

## What is left

- Any gateway dials any leader and writer. Commits through a deputy would bound a leader's callers at 32, for a hop and a second way to fail. It was not built.
- Every gateway with clients asks the first group's leader for the teams' limits every 2 s.
- A node with clients pings each endpoint of the store every 2 s. That is 5,700 reads a second for 950 nodes and twelve endpoints.
- A first call to a peer fails after 450 ms, however long first packets usually take.
- Groups are fixed at founding, and a home has 128 nodes at most.
