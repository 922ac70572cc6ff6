# Grouped measures

## The problem

Tokens by model and day took 203 requests, and a p95 took 25 s of paging. A count by `@call.model` put every span together, at 4,400 ns each, where a column store takes about 15.
The histogram, counts by label, counts by field, sums and the traces of counted values each had a counter of their own, and none could be combined with another.

The options below were weighed on paper. Only the chosen ones were built and measured.

## Where a call is kept

| Option | Why not, or why |
|---|---|
| Work it out at the seal | The log's format stays. But a seal would put each span together, at 4 µs, and tails would stay slow. |
| In the rows | Merges would need no change. A count would read over 50 bytes a span for the one that it wants. |
| In the labels, with name and service | Models times tools times names overflow the legend of 4,000, and that would slow counts by name too. |
| In the log record, and three tables of the segment | Chosen. The writer goes through the values anyway, and remembers which fields can matter. |

Each block of 8,192 calls has its own names, so a merge needs no dictionary for the whole segment. A call can be *not kept*: if it came in an earlier format, has a name of over 256 bytes or with escapes,
has absurd tokens, or finds its block's 32 KiB of names used up. Those rows are read as before, so one mechanism serves old data and odd data. The footer says which blocks have any.
The price is that a later change to what counts as a call won't reach stored spans, unless that release ignores the tables of earlier formats.

A merge first streamed calls and tokens as two tables, which broke the test of its requests (161 for a limit of 160). They are neighbours, so it now reads both at once.

## One kind of total

A *grouping* is some keys and some numeric fields. `count_by` is one key, `sum` none, and the histogram has the time as its key. All go through the pages, windows and spills of [scans](scans.md).

A source gives each row of a batch one small number for each key, which stands for all the values that the row has there. So the inner loops are the same for a column and for an attribute with a thousand values,
and texts are touched once for each group of a batch. Rows are in order of time, so buckets are runs of rows.

| | Chosen | Rejected |
|---|---|---|
| `traces`, `distinct` | A second grouping with one more key, counted as it is merged | A set in each group, which no page can cut |
| Percentiles | Groups list their numbers. A list that outgrows a page makes the scan shorten its window. The coordinator selects in memory, or by 16 bits a pass on disk | The number as one more key, at microseconds each. Histograms that narrow down in several scans would send far less, but need state for every group if the percentile orders the rows |
| `TRACE(@f)` | Group by trace first, list the traces' values in a second scan, and join the sorted runs | Sending every source a map of traces, which grows with the team |
| Sums of doubles | 128 bits in steps of 2⁻⁷², which hold every duration exactly, and a big integer for the rest | The big integer alone, which allocates for each number |

## Figures

`experiments/measures/compare.py`, in nanoseconds of CPU a span, on all three nodes. Each is of one run, with a build without LTO, at a load average of 110-220 on 32 cores. ClickHouse checked the first 100 numbers of every answer.
The first column is of that morning's build, which also lacked the new scheduler.

| | before | a million | ClickHouse | ten million | ClickHouse |
|---|---|---|---|---|---|
| count by `@call.model` | 5,261 | 20 | 18 | 12 | 5 |
| count by `@call.tool` | 6,591 | 21 | 21 | 15 | 6 |
| sum of tokens | 4,401 | 21 | 21 | 13 | 10 |
| count of `@call.input_tokens:>90000` | 4,857 | 17 | 23 | 12 | 10 |
| count by an attribute | 1,217 | 1,149 | 18 | 1,337 | 5 |
| histogram | 5.3 | 8.9 | 26 | 2.9 | 14 |
| count by name | 7.4 | 13 | 47 | 6.3 | 27 |
| the same with traces† | 381 | 1,689 | 113 | 1,766 | 111 |
| tokens by model | | 34 | 39 | 20 | 15 |
| time by tool | | 43 | 46 | 26 | 21 |
| p95 by model and hour | | 107 | 235 | 153 | 226 |
| p95 of all | | 117 | 407 | 125 | 679 |
| traces by model† | | 1,194 | 83 | 1,521 | 74 |
| tools by `TRACE(@call.model)`† | | 3,907 | 239 | over 60 s | |
| a group for each span | | 17,211 | 296 | not run | |

† That build wrote each row's trace id in hex. Now each trace's is written once a batch.

- ClickHouse's percentile is `quantileExactWeighted`, for its rule of ranks. Its `quantileExact` may be quicker.
- The step from a million to ten million suggests that 7 to 15 ms of each search are fixed, the nodes' idle work included.
- The nodes' peak memory was 631-667 MiB with a million groups, and 652-723 in the earlier build's run without them.
- A million of these spans took 361 MB for 349, which is 3.4% more and misses the goal of 3%. The columns take about 11 bytes a span whatever its size, so only tiny spans come near that.
- Ingest took 54 and 58 CPU-seconds for 43. The builds differ in the whole write path and the load differed too, so the columns' own share is not known. The burst was not measured.

## A second pass

| The profile showed | The change |
|---|---|
| Decoding a column row by row: 20% of a count | One loop for each width, which doesn't look at rows without gaps |
| Each block's names made groups of their own | A batch has one number for each name |
| Each number updated its group in memory: with counting, 18% of a sum | Cells are sorted by group, and measured a group at a time |
| A percentile's numbers went to the spill and back: 31 of 85 ms were at the coordinator | A whole first page stays in memory: 4 of 28 ms |

They were timed only together, in three alternating runs on the same million spans, at a load average of about 60.

| ns of CPU a span | before | after | ten million, once: before; after | goal |
|---|---|---|---|---|
| count by `@call.model` | 10.5; 15.7; 14.4 | 8.6; 9.3; 12.4 | 8.5; 6.0 | 15 |
| tokens by model | 18.1; 19.7; 22.6 | 21.5; 14.4; 16.1 | 16.8; 13.5 | 15 |
| time by tool | 23.1; 23.1; 32.7 | 27.0; 20.4; 22.3 | 23.1; 22.2 | 15 |
| p95 by model and hour | 80; 71; 86 | 56; 45; 51 | 122; 97 | 50 |

A fourth run, not paired, gave 10.5, 23.8, 31.5 and 68. The earlier build is quicker here than in the first table, so much of that table's gap was the machine's load or a cluster that had just been loaded.
Sums of durations miss the goal: each is divided to a double and added exactly in 128 bits. Ten million numbers outgrow a page, so they take windows and the spill.

## A third pass

| The profile showed | The change |
|---|---|
| Adding each duration in 128 bits: 24% of a sum | Each is cut into three doubles of 39 bits, whose sums are exact, in loops that vectorize: 14%. Tokens are added without first being packed |
| A percentile of ten million listed them all, found that they did not fit, and began again in windows | If the segments have several pages of spans, a search without a query counts them first. With a query the count could cost as much as it saves |

These are two alternating runs without LTO, on eight cores that a busy machine had set aside. ClickHouse was up to half slower there than in the second pass.

| ns of CPU a span | a million: before | after | ten million: before | after | goal |
|---|---|---|---|---|---|
| tokens by model | 24.7; 22.4 | 23.7; 23.1 | 15.6; 15.4 | 15.7; 15.1 | 15 |
| time by tool | 34.5; 31.3 | 27.5; 26.4 | 24.8; 24.3 | 20.9; 21.3 | 15 |
| p95 by model and hour | 63; 61 | 54; 59 | 132; 130 | 89; 84 | 50 |

So the new sums gain 3 to 6 ns for durations and nothing for tokens, and counting first about 40. **All three still miss their goals.**

- Of a million, about 7 ns a span are the search's fixed cost. The rest is spread over passes through batches that outgrow a core's cache: sorting by group takes 18%, decoding 13% and copying blocks 8%.
- A percentile of ten million spends 31% in the kernel and 10% copying, as every number goes through a socket and the spill. Sources could send only each group's top twentieth, if they were first told the groups' sizes.
  By an estimate that takes 45 ns. It was not built, and would not hold for groups that are pooled across teams.

## The columns' share of ingest

The nodes of a release build of `20d7ef64` were profiled with call stacks. A sample counts if it is in or under the code that derives calls, or that writes or merges their tables. What is inlined elsewhere, such as a log record's three numbers, is missed.

| | Samples | Share |
|---|---|---|
| 1 GB of generated traces, with seals and merges | 17 of 10,051 | 0.2% |
| 500,000 spans of 0.6 KB, likewise | 85 of 8,821 | 1.0% |
| Nine bursts, beside 5 MB/s of ingest | 0 of 14,514 | |

## Against 0.2.0

- The same million tiny spans store 359.2 MB for 349.3, or 2.8% more, in one run. `ingest --size 1500MB` stores 17.6-17.8% for 17.5-17.8%, and real traces 9.8% for 9.7%.
- That load took 28.9, 26.7 and 27.1 CPU-seconds for 25.1, 25.8 and 24.7, in turn. That misses the goal of 3%, but the new build had no LTO and differs in the whole write path. The burst was not measured.
- On a million spans that 0.2.0 stored, all 19 searches agree with ClickHouse. `experiments/measures/features.py` got the same 33 answers, with transcripts and a table, from both releases' copies of real and generated traces.

## What is left

- Tokens take five bytes on rows that are no calls. Listing them only for calls would bring these spans to about 2.6%.
- A column of traces, numbered within the segment, would spare `traces` and `TRACE` keys their rows and their keys of 32 digits.
- `count_by` with `group_by` now spills every value once for each of its traces, where it used to ask again for only the commonest thousand. Long values in a million traces meet the limit of 2 GiB sooner.
- A group with numbers weighs about 260 bytes, so a million of them need many windows, and each decompresses text again. The profile is flat: zstd has 9%, comparing keys 7%.
- Spans of earlier releases never gain columns, unless their segment is indexed anew.
