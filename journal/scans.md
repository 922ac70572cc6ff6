# Long reads

## The problem

Questions that were alone on an idle cluster got a 429 or a 503, with a hint to retry that could not help. There were five causes.

1. Counts that outgrew their room read every match again for each page of keys, so their cost grew with the square of the data.
2. Any move of data started the whole request again.
3. A request's own steps waited for each other, and those waits added up to the limit of 1.9 s.
4. A request was refused for memory that it held itself.
5. Values were compared in groups of 256 or 512, each a round of reads.

## Options for counts

| Option | Why not |
|---|---|
| Count by a hash of each value | It only puts the limit off: 16 fields of 200,000 ids are still 77 MB. Ties are ordered by text, which takes a second pass |
| Each source stops when it is full, and says where | Nothing is read twice, but the progress is by source and is lost when one is sealed or merged |
| Searchers spill, and stream their runs | They would have state, and could no longer be replaced midway |
| **Windows of start times, added up in sorted runs on the coordinator** | Chosen. A window means the same in any layout, and the index needed only to say how much it left out |

Only the last was built, so the others have no figures.

The first step asks for everything, as before, so a count that fits costs what it did. Its page of keys is kept. The share of occurrences
that it left out says how many windows the rest needs, and a histogram says where to cut. If two more pages would do, the window is
simply read again, which is cheaper when a few too many values repeat everywhere.

## Results

Three nodes of 1 GiB and 2 cores, a store of 30-100 ms, test builds, and a machine with three times as much load as cores. Each is one
run, so the times are rough. CPU is the reply's `cpu_ms`.

| Request | Before | After | By |
|---|---|---|---|
| `count_by` on 20,000 distinct texts of 1.7 KB | 0.9 s of CPU | 0.5 s | windows |
| The same on 200,000 | 503 at 60 s | 3.2 s, 5.2 s of CPU | windows |
| 16 id fields of 20,000 spans | 429 | 2.3 s of CPU | windows, forgiven waits |
| The same on 200,000 | 503 at 60 s | 23 s, 23 s of CPU | the same |
| 16 fields of 200,000, beside five spans a second and a flush every 2 s | 503 at 60 s | 38 s, 29 s of CPU | the same, and steps that replan alone |
| A resource's array of 200 values on 2,000 spans; 2,000 on 20,000 | 89 ms of CPU; 503 | 3 ms; 19 ms | an origin is counted once for all its spans |
| `TRACE(hello)` with a count, 600,000 traces, fresh; sealed | 429; 2.1 s of CPU | 2.9 s; 2.7 s of CPU | conditions are scanned once; smaller parts |
| Ten common conditions on 200,000 traces | 429 | 13-17 s, 7-9 s of CPU | the same, forgiven waits |
| Paging through 250,000 traces | 503 after 80,000 and 22 s | 5.6 s | a page checks only its own traces |
| Cold `@tags:=prod`; a prefix of 28 characters | 45; 24 rounds | 17; 11 | groups grow while they are light |
| 1,000 prefixes, cold | 16 rounds | 17 | it already passed, and is unchanged |
| 9,000 names of 8 KB, whole and as an outline | 429 | 1-4 s | a page that is refused is asked again smaller |
| `/values` of two 20 MB spans | 429 | 0.1-0.6 s | only the one span is read |
| A resource of 58 MB; a key of 60 MB | 429 or 503; 400 | under 1.3 s | what can't be divided is charged, and not reserved |

The changes were measured together; the last column says which one each row depends on. The sealed `TRACE(hello)` got dearer, since its
parts are smaller and each visits every row. The largest peak was 603 MiB, with the giant spans.

## What is left

- Spans with the very same start time can't be parted by a window. Their keys are still paged, at the old cost.
- Each part of a `TRACE(...)` visits all rows of the sources, so millions of traces still cost more than in proportion.
- A first step is not cut up ahead of time. If a segment is merged away before a long one reaches it, that step is taken again. Searchers
  count their smallest sources first to make this rare. A deletion together with a move starts the request again, with [some of its work kept](bugs/bug-87-count-starts-again.md).
- The pace that refuses a scan early is judged for each step and for each set of windows, not over all the scans of one request.
