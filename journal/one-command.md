# One command for the main job

## The problem

[The first run at full size](full-size-0.4.md) was put together by hand, from a patch to the rig, `fleet`, a shell script for each machine and a script that watched. It showed what such a run lacked:

- Every phase began at a time that was fixed in advance and padded. The 131 machines take 5.7 core-hours a minute.
- Beside ingest, only the part of an answer that came from the rig was checked.
- Once `fleet` had given up on a team, no acknowledged span was counted.
- A store with a bad link looked like a bad build, until someone measured it.
- The table was worked out afterwards, and the script that watched took 0.08 of each node's two cores.

`tidewrack-rig job` is that run as one program. [The manual](../docs/harness.md#the-main-job) says how to use it.

## How the machines meet

| option | |
|---|---|
| Fixed times, as `scale/machine.sh` had | Nothing need be said, but each step waits for its worst case, and warming took from seconds to eight minutes |
| Objects in the test store | The roll of `machine.sh` did this. But the stores are the last thing to start, since they wait for the rig. They fail and delay requests on purpose, and count them. An earlier run's objects can be taken for this run's |
| **A connection from each machine to a conductor** | Chosen. A closed connection ends the run at once, an earlier run can't be mistaken for this one, and its pings give round trips and the clocks' differences |

The conductor sends only which step begins and when, and the data for it. What a machine runs follows from its own command line. The conductor is the one machine whose loss ends a run without a table, apart from what it wrote after the last burst.

## Checking whole answers

An answer has a part from the aliases, whose matches the rig has stored, and a part from the spans on top. All aliases are moved to before the first span on top, so the two parts can be told apart.
The largest team's spans come from ten load machines or more, and none of them knows the others' requests.

| option | |
|---|---|
| Each load machine scans its own lanes, as `fleet` does | A total is then bounded only from below, and a hit that nobody sent passes. Each would scan about 5 GB on two cores, while 300 other cores wait |
| They scan while they send | They use 1.05 of their two cores already, and a late generator is a kinder load |
| Compute the answers in advance | What a search must see depends on when each request was acknowledged |
| **Deal the lanes out to all machines afterwards** | Chosen. Spans follow from a seed, so any machine can write them again. It needs only a lane's times of requests and deletions, and its team's answers |

A lane is cut into pieces of 250 MB by its traces' numbers, and the existing oracle judges each piece's share. The conductor adds up what had to match and what could, and requires that every hit is in some piece.
A piece that is out for 10 s goes to a second machine too, so a slow or lost one costs no more than that.

Two things are weaker than with one machine's oracle. A search's start and end are widened by the measured bound on the two clocks' difference, and by 20 ms more.
And a hit proves that its request was visible only within its own piece. Both only matter for requests that were in flight, and the table says by how many spans they left a total open.

The spans on top have another seed than the rig's. With the same seed, the largest team would send the ids of traces that its aliases hold, and its deletions would take spans from them.

## Watching

Each machine reads `/proc` and its node's whole `/metrics` on every second, without the buckets of histograms, and keeps only what has changed. That is under 300 bytes a second for a node, compressed.
The table lists every series that moved, so a new metric needs no change here. The disk caches are kept out of the page cache, as before, and that is counted as watching.

## On 131 machines

It ran there at its first try, with [these results](full-size.md). From the roll to ready nodes took 24 s with the rig on the stores already, and 18 s for an empty cluster.
The scan of 123 GB took 6.3 s, and that of 56 GB took 3.4 s. The final count of 923 lanes took 1.5 s, or 21 s when ingest was far behind. Watching took at most 0.01 of a node's cores.

## Faults

Each node used to follow a timetable of its own. A restart in turn has to wait for each node, and may outlast several bursts. So the conductor now cues every fault, and records when each machine was ready again.

Six local nodes of `7162b9ed` and three more to add had 0.13 TB addressed, three stores, 8 MB/s of ingest and no disk cache. They shared six cores with compilers. It is one run, with one burst of 120 for each fault, so a p99 is about the second slowest.
All 1,080 answers were right, no span was lost, no other node was sick, and no job failed.

| Fault | Top 20s' p99, ms: sent to live nodes | All | Ingest, % of its rate | Its worst p99, ms | Fetched ahead by the others, MB |
|---|---|---|---|---|---|
| None | 365 | 365 | 102 | 162 | 1 |
| A node killed | 434 | 432 | 98 | 162 | 2 |
| Frozen | 413 | 1,318 | 99 | 6,050 | 3 |
| Starved | 429 | 476 | 100 | 250 | 2 |
| The first store of three at 2 s | **8,293** | 8,293 | 100 | 97 | 41 |
| Three nodes added | 357 | 357 | 100 | 112 | 92 |
| A zone frozen | 334 | 1,372 | 100 | 6,150 | 50 |
| All restarted in turn, in 28 s: two bursts | 477, 333 | 1,288, 496 | 100 | 1,100 | 3, 13 |

The plans were 240 MB in all. Nearly all that was fetched beside the slow store and the frozen zone went to one node, about 20 MB at a time, and is probably the directories that it keeps of new segments. So no failure is seen to set off reloads.
The 1 s and 6 s are the clients' own waits for a frozen node, or the hint of one that is starting. A third of the objects is on the slow store, so most pages need it.

This load is too light to show what a frozen writer costs at full size, where its tails take seconds to rebuild.

## Larger bursts

A rig's searches are scanned when it is built, and 4,800 were too few for bursts of 1,800 and 3,600. Teams share no object and no cache, so another team's having made a search saves nothing. Once all have been made, each team takes those that it has not had, in the same mix.
The largest team makes 23% of the searches, so that gives four times as many.

A conductor on one core sent 1,800 and 3,600 to three overloaded nodes, which refused them 80,000 times. Its sends were 1 ms late at the median and 14 at most, and all 5,400 were answered rightly.
Checking them took that core 112 s. A lane and its team's answers used to go out with every piece, and now go once to each machine that scans it. That gain was not measured.

## What was wrong at first

- The first run with history lost its verdict. Ingest was so far behind that requests were acknowledged in periods after its end, and the table's code panicked on their windows, which ran backward. The verdict is now logged before the table is made.
- The conductor pinged all machines at once, and measured 8-15 ms where the first run had found 2. The pings may have waited for each other. Spread over the second, they measured 2-6 ms to the sound stores in the next run.
- The rate of ingest counted what was acknowledged after its end. A cluster that is behind holds 30,000 requests, which is five seconds of the rate.
- The stores' latency and failures were measured during the final count, where that took 3-5 s of all machines. It is now done while the nodes warm.
- On a starved machine, a line for each silent part buried the bursts' results in the log.

## What it can't show

- On one machine, the stores, the loads and the conductor share a process, and the kernel's counters are those of all parts together.
- Replies don't say which node held a search up. The table names the nodes that the slowest were first sent to, and the machines that computed most, lost most to their host or answered last.
- A count that stays open for 20-30 s beside ingest has a wide range of right totals: up to 23,153 spans in the second run.
- A load machine has one request in flight for each agent at most, so teams that are stuck hold back the others' ingest.
- Counters are read once a second, so a window that ends between two readings is interpolated.
- The load machines' counts of single requests are left out of the quiet stretch, where the first run made 18 a second.
