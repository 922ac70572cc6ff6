# A check of the changes for full size

Three mechanisms were replaced after release 0.4.0: the plan of what nodes cache, with pages from the row map; kept results of counts; and scans as a class below pages.
The tester is a model that wrote none of them. It checked the promises on real nodes, and read each change to an existing test.

**It found no wrong answer, loss or leak.** It found tests that had lost their trigger without being edited, and three costs.

## The promises

Each run had three nodes of 1 GiB on three cores of an overloaded machine, so no time was judged. One run of `exact` had 4 GiB.
Most runs used a release build from soon after `450554b6`. The last two of repeated questions used one from about `03e6a943`.

| Promise | How the changes could break it | Check | Result |
|---|---|---|---|
| 2 and 3: one snapshot, and exact | A result is reused after its segment's spans have changed | [Repeated questions](#repeated-questions) | 15,936 answers were exact, and 7,427 of them reused results |
| 1 to 4, under faults | A request joins work that fails | `history` of 0.4.0, for 240 s with 27 faults | No violation in 107,121 spans and 5,645 answers |
| 3, with small caches | The row map gives other rows than the holders | `exact`, on 200 and 350 MB with 8 MiB of cache | 1,534 answers were exact. Only the run of 200 MB reached the last stage |
| Retention | A kept result shows an expired span | One count, repeated while the cutoff passes 20 spans a second, also with `at` | No span went early, and none showed for over 2.0 s |
| Deletion and erasure | A kept result or a planned table outlives a trace or a team | A count by a deleted value, repeated for 95 s. Pieces of each object were sought on the nodes' disks | The value never showed. All 39 objects were cached at first, and none of the 34 that were removed stayed. The logs were clean too |
| 5: memory | Kept results add up | 80 clients of ten teams ask for tables of 24,000 groups, and 60 of one team for 240,000 | The peak was 398 MiB |
| 5: a wait of 2 s | Searchers no longer refuse a scan by their line | The same crowd of ten teams | No answer had waited over 1.9 s |
| 6: isolation | Equal questions of two teams share a result | Repeated questions, with equal spans in two teams | Exact, also for a key across them and for a team that was made again |
| Upgrades | Replies have a new member | Repeated questions, while nodes change between 0.4.0 and this build 31 times | Exact |
| A team's limit on CPU | Work goes on after its caller has left | Clients that hang up | [Passed by both releases](#costs) |

### Repeated questions

Two teams start with the same 2,000 spans. A pool of 14 or 40 questions has phrases, patterns, `TRACE`, `THEN`, `@note`, `group_by`, sums and tables.
Each round asks four of them, and makes one change while three copies of a question race with it. Then it asks again at other nodes, also with `at`, `after`, old cursors and a key across teams.

A change adds, replaces, deletes, annotates or expires spans, or deletes a team and makes it again. Meanwhile segments are sealed and merged.
Six runs had 69 faults: nodes were stopped, killed, paused and wiped, and the store was down, slow or failing. A brute-force scan judged every answer.
As a control, the client kept its own replies and gave them again. The judge then failed 218 answers in 5 s.

Reading the code found no way to a stale result either. A result's key has the team, the whole search with its annotations, the segment's record, its marks and its cutoff.
A segment is asked for each trace that has entered or left a set before its result is reused.

### Costs

**Overload by scans that are not asked again may get fewer answers than in 0.4.0.** These are the answers that the crowd of ten teams got, in pairs of runs with about equal CPU time.
The runs are few and noisy, and the cause was not traced. A refused client asked another question, so it gained nothing from what was kept.

| The nodes had | 40 questions, 0.4.0 | This build | All different, 0.4.0 | This build |
|---|---|---|---|---|
| 0.7 of a core each, for 25 s | 118 | 212 | 137 | 95 |
| 0.4 of a core | 48 | 51 | 45 | 41 |
| About 0.25 of a core, and `--cores 2`, for 35 s | 1 | 0 | 25 | 1 |

**Clients that hang up pass their team's limit on CPU.** Four of them left each count after 0.25 s, under a limit of 6.3 s for the run. With 120% and one request, 10.8 s are allowed.
Release 0.4.0 billed 13.1 s, and this build 17.9 s. That is one run of each.

**A retry of a very large table saves nothing.** One of 240,000 groups, with `traces` and a `p99`, took 7.2 s of CPU and then 6.9 s. A `count_by` of the same field took 3.5 s and then 0.4 s.

### Not checked

- The 5 s of promise 4 and the 2x of promise 6, which need a quiet machine.
- Merges large enough for pairs and triples, which no run is known to have reached, and snippets from the row map in a mixed cluster.
- Kept results in the nodes' memory. Only the simulation sees that they are dropped.
- Memory near the limit, since the doors refused most of each crowd. No run had more than three nodes.
- `history --faults upgrade` to its end. The harness of 0.4.0 expects a later format, and stopped at the raise. Its 1,161 answers were right.

## The tests

The tester read the changes from `d4c2273b` to `7fc3c246`, and ran none of these tests. Of the page's tests and `interop` it read only what was removed, and what replaced that.

**No check of loss, wrong answers, leaks, erasure or memory left the landing** with the verdicts on speed. No fault test's limits, timing, workload or seed were changed to make it pass.
The tests of warming, of recall and of the caches' classes went with their mechanisms, and the new mechanisms have their own.

| What was weaker | Now |
|---|---|
| Tests that repeat one count met a kept result, and so lost their trigger: both bursts of tables, the command's answer after 30 s, the two of a search that waits behind itself, and the simulation's flood of counts | Each count differs |
| `work_ends_with_its_caller_on_every_node` leaves a call that it has just finished, so sealed segments are no longer under way | **Open** |
| Late refusals during an upgrade were judged by no step | The step `refusals` judges them |
| A wrong 400 for a count of ten seconds, and a failed count beside a deletion, did not block a landing | Both do |
| The test of many updates to one span passed a landing if every write got a 503 | Some must succeed |
| The burst that fills the store's link passes a landing with one answer in 600 | Only `.ci/run speed` needs them all |
| The test of an answer that equals its question got the kind `AGENT` in its input, so it no longer guards spans without a kind | What is now hidden is a [known issue](../docs/known-issues.md) |
| The page's test that the total and the new spans add up now expects a span to be in both | It follows a change of the page |
| A searcher's test no longer expects its line to refuse scans, and a home's no longer expects its writers inside it | Both follow the design |

A kept result can hide a trigger from any test that asks twice. So a new test of load must make each count differ, as `anew` in `faults/rig/api.py` does.
