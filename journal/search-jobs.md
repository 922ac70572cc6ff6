# Jobs: searches that are not given up

## The problem

A read may take 60 s. A pattern over a long history takes longer on a small cluster, however fast a [sweep](sweeps.md) is. Such a search worked for a minute, got a 400, and its user had no way to get the answer.

## The decision

A job is the ordinary search of one snapshot, without its deadline. So it has every form that a search has, and the same code answers it.

| Part | Where | Why |
|---|---|---|
| What was asked, and whether it has ended | The team's ledger | It outlives any minority, and holds its snapshot. It has no text of any span, so deletion need not rewrite it |
| Each segment's result | In memory, among the [kept results](work-done-once.md), on the *runner* and two *followers* | They are already keyed by all that a segment's answer depends on, and are erased with the segment |
| The result | On the runner | It is worked out again from the parts when a deletion or an expiry has hidden more |

- **The runner is not recorded.** Five of the team's searchers are a job's candidates. The leader of its group asks them each second, and starts it on the one with the most parts. Two runners can only waste work.
- **It asks for one segment in each call,** two for each core of each node. A node that dies takes only those with it.
- **It runs at the scheduler's last level,** and pays its team's limit in instalments of 100 ms, up to 80% of it. Paying for a whole part at its end would have had the team's searches refused for seconds.

## Options

| Option | Why not |
|---|---|
| Parts and results in the bucket | They hold spans' text. Erasure, backups, restores and the collector would each need to know of them. What memory loses is only time |
| Results in the ledger | The same, and they can be megabytes |
| Parts kept only where they were computed | A searcher that dies takes its share of hours of work with it |
| A job as slices of time, each a search | Counts of traces, percentiles and `TRACE` don't add up over slices |
| A runner named in the ledger, with a lease | One more write for each failure, to prevent something harmless |

## Refusing early

A scan was judged by the segments that it had finished. A sweep of a large segment on a busy node finishes none in 5 s. So loops tell how far they are, and the node foresees each segment's cost from that (`index/src/progress.rs`).

At first only large sweeps told, and eight wide patterns got their 400 after 60 s. Now every loop over text or spans does, inside the batches of a count. On three nodes that share one core, that count of 146 CPU-s was refused after 3.7 s.

- **Wrong guess: a group of owners is settled in one round.** With eight patterns it takes several, so each round now counts for its own owners.
- **Wrong guess: a loop can be judged from its start.** It first reads the text of many items, which gave a forecast 26 times too high. So it is judged from its first item on, by 20 ms or more.
- **A page is not foreseen** beyond its wave, since it may be full at any row. On that shared core a page also kept its count from getting the time to be judged.
- Dear steps that follow one another, such as several extracted keys, are judged one by one.

**The promise of 5 s is still not kept in general.** On one node of one core and 1 GiB, none of six searches with those patterns was refused in 8 s. On the rig, a count of 370 CPU-s on three cores was not refused in 12 s, by a build from before the two mends above.
The likely causes, from reading: patterns that don't fit in memory together take turns, and only the one in hand is foreseen; and segments that wait for memory count as cheap ones. [A patch](../experiments/refusals/waiting-sources.patch) for both was written, but not run.
Counts of 17 s and 6 s were answered.

## Restarts and deletions

Parts were copied only as they were finished, so a rolling restart lost them: progress fell from 0.82 to 0.22. Now every node that has parts compares their number with its followers' ten times a second, and sends what they lack.

| Option | Why not |
|---|---|
| Only the runner sends them | The next node may restart before a new runner is chosen |
| Compare what nodes hold now | Two nodes would give an erased part back and forth for ever. So a node remembers each part that it has ever got |

With eight restarts in 16 s, during a job on real traces and after its end, its progress never fell, and its result took all nine parts over.

A result must hide what was deleted before it was asked for. If working it out again took longer than a request waits, and the team kept deleting, nobody ever got it. Now a request waits to the end once such a result was in vain.

## Figures

Three nodes on three shared cores, with 1.3 GB of real traces in five segments, in a `quick` build on a busy machine. Each is one run.

| | |
|---|---|
| Four kinds of secret, as a search | 0.2 to 0.4 s |
| The same as a job: by HTTP, by MCP, by `job start` and `job show` | 0.32 s, 0.13 s, 0.25 s |
| A wide pattern, as a search | 36 s, and 23 CPU-s |
| The same as a job, with a node killed at a third | 21 s, and 20 CPU-s in its result |

In the simulation a job of 120 segments loses any one of three nodes halfway, and reads again at most what 12 segments take.

### On the rig

Four kinds of secret in **1.5 TB** (113 segments), where the goal names 5. Three nodes had a core each, in a `quick` build, on a machine with a load of 60-180. It is one run, and found no match, which was not checked by a scan.

| | |
|---|---|
| The job, with each node killed in turn for 6 s | 293 s. Its progress never fell, and its last runner took over all 31 parts that were finished |
| Its parts, once each | 371 CPU-s and 107 GB, or 250 CPU-s a TB of generated traces |
| All that the nodes spent, with the parts that were under way at the three kills | 433 CPU-s and 127 GB |

| Top 20s of that team, 420 in 35 s: ms | p50 | p90 | p99 |
|---|---|---|---|
| without a job | 197; 218 | 332; 389 | 698; 927 |
| beside one, in turn with those | 210; 217 | 368; 416 | 685; 789 |

So they kept within 1.2 times. But other rounds with no job at work had a p99 from 475 to 1,639 ms, so this can't show a difference of a fifth there. One search beside the job got a 429.

## Limits

- All parts share the room for kept results. What is lost or pushed out is done again after a failure.
- A segment that is merged during a job is searched again only if the job starts a new try.
- Losing the runner and both followers at once starts the job again.
