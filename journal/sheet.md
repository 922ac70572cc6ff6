# The sheet: short values in columns

A total by an attribute read rows, recipes and text, at 80 to 630 CPU-s a TB of real traces. A segment of format 7 now has a *sheet*: a column for each of its 256 commonest fields with short values, and one of trace numbers.
The layout is in `index/src/sheet/`. `=`, comparisons, `:*`, patterns, `count_by` and measures test each distinct entry once, and then handle numbers (`search/{cells,by_sheet,sheet_values,traces}.rs`).

| Choice | Why |
|---|---|
| A dictionary for each block of 32,768 rows | A block is read, merged and erased alone, in bounded memory. A range of time reads only its blocks. A merge writes only the entries of rows that it keeps |
| Cells are in the order of rows | Postings, dead rows and ranges of time are in that order, and seals have no slots |
| An entry is all that a span and its resource have in the field | A list is tested once, and a resource needs no join |
| A cell may say "too long" or "unknown", and its row is then read as before | Answers don't depend on which fields got columns, or on a merge's inputs having sheets. No merge reads text for them |
| Bounds of numbers in the footer | `@cost>1000` reads nothing |
| `=` on a column of over 1 MB uses postings | Those are ids, which their words find sooner |

## Measurements

3.9 GB of real traces with added users, sessions and costs: 406,759 spans in three segments. One thread, `examples/totals.rs` in the `quick` profile on a busy machine, with footers cached, the least of three runs. Answers were equal.

| CPU-ms | Format 6 | Format 7 |
|---|---|---|
| Count by a field of three values | 489 | 2.6 |
| Count by user | 1,071 | 8.1 |
| Cost by model | 453 | 7.4 |
| Count of `@env:=staging` | 177 | 1.1 |
| Count of `@cost>0.01` | 17 | 2.7 |
| Distinct users by model | 828 | 24 |
| Cost by trace | 571 | 55 |
| Distinct request ids | 1,150 | 260 |
| Groups of model and trace | 113 | 115 |
| Count of traces | 11.8 | 7.9 |
| Top 20 of a word, which alone takes 1.5, with `@env:=staging` | 18.7 | 3.1 |
| The same with one user | 15.2 | 5.9 |

The sheet and the trace numbers take 0.23% of the input. Seals cost 0.22 CPU-ms a MB more, and merges 0.08.

The same traces in one node, asked through HTTP with the questions of a comparison with other stores. Each search had a clause added that changes no answer, so that no kept answer served it.
The figures are the whole node's CPU time, with warm caches, in the `quick` profile on an overloaded machine. Those by model also gain from the new [check of repeats](repeats.md). Answers were equal.

| CPU-ms | Before | After |
|---|---|---|
| Count by a field of three values | 444 | 3.1 |
| Count by user | 1,369 | 13 |
| Count of `@env:=staging` | 265 | 5.5 |
| Tokens by model | 2,149 | 26 |
| Cost by model | 2,374 | 31 |
| p95 of cost by user | 1,735 | 49 |
| Distinct request ids | 3,500 | 866 |
| Traces by model | 2,058 | 264 |
| The 20 dearest traces | 781 | 191 |
| Traces with a word | 9.1 | 5.8 |
| `TRACE(a) TRACE(b)` | 79 | 59 |
| `TRACE(a THEN b)` | 45 | 40 |

On 2 GB of generated traces, a count by host fell from 53 to 3.7 CPU-ms, one by session from 94 to 4.6, and a top 20 with `@host.name:=x` from 22 to 8.8, where a plain one took 4 to 6.

## Span ids

A filter of format 7 lists its spans' ids, so a search by one alone reads few segments. A directory can mix such filters with older ones. Each new one says so with a class of common words that no word has, since those are stored exactly.

## Tools' arguments and results

A tool's arguments of over 128 bytes, and its result of over 32, are *abridged*: the entry has a digest of the text. That of arguments also has their JSON object, with `null` for each member of over 64 bytes.
A path is followed in that object, unless it leads into such a member. So members need no columns of their own, and their names take none of the 256.

The real traces took 235.8 MB with these entries, and 230.4 MB before them and some other changes: at most 0.14% of the input. Their cost at ingest was not measured by itself. Only tools' spans are hashed, once, at the seal.

## Left

- A path in a long value of another span, such as `@input.value->model` of a model's request, reads the spans.
- A hit's `fields` are read from its span, even if they have columns.
- See also [groups as bytes](groups-as-bytes.md#left).
