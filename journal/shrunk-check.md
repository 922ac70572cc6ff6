# Checking a whole cluster with its thresholds shrunk

**The problem.** Tests shrink the index's thresholds, but the cluster's are plain constants. So a check of a few minutes seldom reaches a merge in parts, a standby, a spill or a recalled result,
and never several at once. A model tester that wrote none of that code built `4701e789` with about 40 of them made small, and with the index's drawn anew in each process. It then compared
clients' records with brute force while nodes were killed, paused, cut off and lost power. The machine was busy, so no time here is a benchmark.

## A wrong answer

Of 513 random searches with annotations, 9 were wrong. With the real thresholds none of 135 was.

A searcher keeps each segment's result for a request that has run for a second. It gives that again for another set of traces, if a search finds none of the traces that differ in the segment.
That search looked for spans, and so found nothing in a segment of notes. A second lookup of an annotation thus got the first one's result.

Once the cause was known, the real build showed it too, in three tries of three: with 60,000 annotated traces and no caches, `NOT @note.seen:=1` listed annotated spans.
The check now looks for what the search does (`read/recall.rs`). It is the second time that [hiding notes by default](annotations.md) has hidden them from the product's own searches.

## What held

| Tried | Result |
|---|---|
| The harness's `history`, shrunk, on four nodes | No violation in 24 faults and 16,947 answers |
| Power cuts that drop unsynced sectors, shrunk and not | 5,413 answers, none wrong |
| Pages of a team that is sending, with all thresholds shrunk | 6,132 pages, none wrong |
| Teams' limits, while each node failed in turn | Each minute admitted 98-108% of the bytes and 95-105% of the CPU |
| The request log meanwhile | 3,846 entries. None was doubled, late or held a secret, and none was missing but from a crash's last 10 s |
| Six kinds of flood, on nodes of 1 GiB | Other teams' medians were 0.8 to 1.8 times their usual. No admitted search waited over 1.9 s, and the peak was 700 MiB |

Nothing counted how often each shrunk path ran.

## Tests that passed by luck

`SIM_SCENARIO_SEED` plays the simulation's scenarios with other timings, as an unrelated commit does. In each case the fault seems to be the test's.

| Test | Failed | Cause | Now |
|---|---|---|---|
| `a_path_shows_the_store_…` | 30 seeds of 141 | It wanted all of a read in the stage of segments, but a short page begins to read beside its barrier | That bound is for a long page. No seed of 91 fails |
| `a_scan_of_a_store_that_takes_seconds_…` | 1 of 40 | It counts all of the nodes' reads as the scan's progress, and they went on after the scan had ended. The refusal came 3 s after the last read before two stray ones | Unchanged, so an unrelated commit can still make it fail. Waiting for merges and for 30 s without caches left such reads in 2 seeds of 6. It needs a count of the request's own reads |
| `a_large_team_gets_no_more_time_…` | 1 of 41 | With seed 41 the node that was asked read 2,010 pages of its own part until 2.3 s, and refused 3 s later. [The manual](../docs/failures.md#how-soon-a-request-is-refused) allows that, and the test's 5 s do not | Unchanged |
| `a_long_count_is_answered_beside_the_deletion_…` | With seed 41 | It is expected to fail, and with that seed the count was answered | Unchanged |
| `one_call_gets_a_tails_hits_…` | With seed 53 | The hits were right, and took up to three calls. Not traced further | Unchanged |
| `a_snapshot_from_before_the_import_…` | With seed 53 | Its import found nothing to clear, probably since the replay came first | Unchanged |
| `test_many_clients_can_update_one_span_…` | 1 write of 143 with nodes that run a quarter of the time, and 24 of 94 at a ninth | Its 32 clients [take turns](bugs/bug-119-updates-starve.md), so a commit must take under 150 ms. A later 503 is what promise 4 asks for | It has cores of its own |
