# The last check of 0.5.0

A model that wrote none of the product made it. [The coverage](coverage.md#added-in-050) lists each promise with its check.
**It found no lost span, wrong answer or leak.** The machine had up to nine times as much work as cores, so no time was judged.

## What the history check lacked

| It lacked | Now |
|---|---|
| Jobs | A result is judged as a read of the snapshot of its start, less what has gone since. Some jobs are asked again minutes later, after deletions and faults |
| `@seen`, and all kinds of message but one | Each span has a conversation, and a finished one has a near miss of each query |
| Substrings, patterns without a word, `@tool` and `@output` | They tell running spans from finished ones |
| Narrowed pages | By status, duration, service, a field and a time range. The last two cover all of a team's segments |
| Counts that a replacement changes | Those of all running or finished spans, between bounds |
| Any sign of what it reached | It prints the answers of each form, and the nodes' own counters |
| A strict rule for 409 | One is excused only for 30 s after a raise, and never in the last reads |
| Volumes that expire | Its retention was years, since its spans were that old, and such a team's segments are left alone for a day. Its questions with `TRACE` held them for 12 minutes too. A shrunk run now dates its spans to the present, and asks that team none |

A real record was falsified in twelve ways, one at a time, and each failed the check. They changed a job's hit, snapshot, total and existence; an answer with `HAVING`, `@said` or `@seen`, `largest`, an extracted value and `last`;
a count of running spans; a narrowed page; and a status. The unit tests have such cases. No bug was planted in the product.

## The runs

The first four are of `f9f926c2`. The next three are of `09114c6d`, with the later change that lets thresholds shrink the filters' detail. The last two are of earlier commits.

| Run | Nodes | Faults | Spans | Answers | Of jobs | Columns; volumes | Left their volume: lasting teams; the one with a retention | Segments that volumes counted |
|---|---|---|---|---|---|---|---|---|
| Plain, a release build | 3 | all 32 | 64,709 | 6,735 | 83 | | | |
| Shrunk | 5 | all 32 | 26,830 | 4,973 | 64 | 15; 4 | 8; 1 | 299 |
| From 0.4.0, back, on and raised | 5 | 1 | 47,208 | 5,583 | 16 | | | |
| The same, shrunk, with crashes | 3 | 3 | 26,421 | 2,245 | 13 | none | | |
| Plain | 5 | 24 | 38,964 | 6,944 | 72 | | | |
| Shrunk | 3 | 20 | 18,339 | 3,028 | 49 | 22; 4 | 15; 0 | 307 |
| From 0.4.0 | 3 | 1 | 38,189 | 3,044 | 12 | | | |
| Shrunk | 3 | 27 | 116,658 | 7,076 | 139 | 69; 24 | 19; 19 | 1,914 |
| Plain | 3 | 37 | 84,815 | 10,304 | 170 | | | |

Each run judged 12 to 153 answers of each new form of query. The counters miss what a node did just before a crash. Two short shrunk runs failed only because no volume had counted yet.

```sh
tidewrack-harness history --seconds 400 --max-faults 32 --pace 0.5 --rate 400 --teams 2 --seed 21 --memory-limit 1GiB
tidewrack-harness history --seconds 400 --max-faults 32 --pace 0.5 --rate 250 --teams 1 --seed 2 --memory-limit 2GiB \
  --nodes 5 --shrink --up-arg=--seal-after=1s
```

## The history check makes no stack

[We had taken](rig-volumes.md#the-history-check) any merge of segments with grams for one. A counter showed that no shrunk cluster had ever made the kind that indexes nothing.
That needs its inputs' filters, which were fit to inherit only from 64 MB of text on, and that size could not be shrunk. Now it can.

The history check still makes none. Smaller seals, lower rates, sparing new traces from deletion and a steadier vocabulary did not help, so they were not kept. The cause was not isolated.
By the code, each input must itself be a merge, and not much smaller than the others. Its load has seals of all sizes.

So a test of its own sends even batches to three nodes, kills one within 2 s of each seal that sets off a merge, then deletes traces, and compares 14 queries and every trace with a scan.
It passed three times of three, and made **one stack** in each of the two runs whose count was printed. That is thin: nothing shows that a node died inside that stack, or that a deletion hit it.

## Earlier formats

| Stored by | Opened | Then |
|---|---|---|
| Formats 1 to 5, as buckets | Before the raise and after it | Merged with new spans, and counted in volumes |
| Formats 5 and 6, as folders with annotations and a lost and found | Before the raise and after it | Merged, backed up and restored |
| A real node of 0.4.0, which was killed | After the raise | Merged, and counted in volumes |

[The sample of format 7](coverage.md#samples-of-each-release) is a real node's folder and bucket. Those of the simulation and of the ledger's steps are not made yet; [a patch](../experiments/samples/format-7.patch) makes them.

## By reading

The changes from `ddb1b497` to `f9f926c2` were read for losses, wrong answers, leaks, and messages that 0.4.0 can't read before the raise. None was found. Not read: the engine's, the API's and MCP's, and a part of the index's.
The reader missed a panic in a plan whose leaves are numbered anew, which its author then mended.

- A coordinator may vouch for a key that has been revoked. The request is refused after its barrier, as with a key that a node remembers.
- A count in volumes tells only some segments of the deleted traces. That takes eight segments for each pending deletion, which the history check's teams don't have.

## The last build

The history check ran again on `549a1711`, whose product code is the release's, beside a compiler. It excused late refusals, and found no violation.

| Run | Nodes | Faults | Answers |
|---|---|---|---|
| Plain | 5 | 47 | 30,144 |
| Shrunk, with 63 columns | 3 | 39 | 8,908 |
| The upgrade from 0.4.0 | 3 | 1 | 6,281 |

## The tests of speed

They ran once on that build, on a quiet machine. **Five tests of promise 6 fail.** The others of the step `timed` pass or fail as expected, and `erasure`, `promptness`, `slices` and `marking` pass.

| A flood of | Other teams' median, in times their unloaded one (limit 2) |
|---|---|
| requests with a revoked key | 2.1; 2.4 |
| bad queries | 3.0; 3.2 |
| MCP's listings | 2.5; 2.5 |
| valid searches | 2.4; 1.7; 2.4 |
| searches, at its start | 5.2; 4.1 |

The last test passes with 0.4.0, and gives 2.0-2.8 with `1d85b2c6`. So it broke in two steps, and these tests had not been run in between. Nothing was mended or loosened.
The first suspect is [the front's threads](front-threads.md), which run at the event loop's priority and so compete with it. That was not tested.

## Not checked

- That an erased trace's bytes have left a stack, a column of values or a list of words on real nodes. The check sees only that deletions stop being pending.
- Jobs that run for long. The history check's take a second or so, and mostly meet a fault once they are done.
- Shelves of more than four columns, and segments that are mostly noise, under faults.
