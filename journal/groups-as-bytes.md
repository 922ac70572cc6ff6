# Groups as bytes

A group cost about 1 µs: its key became a text, entered a tree, and was encoded, decoded and entered another tree at each hop. A count of distinct values made a group of each value.

| Change | Where |
|---|---|
| A batch is grouped by the numbers that stand for its keys. Text is made once for each group | `index/src/search/measure/members.rs` |
| A page of groups is one string of bytes from its source to the table. Pages are appended and merged, and only equal keys are decoded | `index/src/groups/page.rs` |
| `distinct` and `traces` are sets of 128-bit digests in their group | `index/src/groups/group.rs`, `cluster/src/read/memory/distinct.rs` |
| A table keeps its best rows as it goes. Past 16,384 rows of `offset` it sorts on disk | `cluster/src/read/totals/table.rs` |

In format 6 a page is sent in its old form (`earlier/groups.rs`), and distinct values stay keys.
[Conditions on measures](having.md) says how likely two digests are to be equal.

## Measurements

3.9 GB of real traces in one node, through HTTP, with warm caches: the node's CPU-ms. *Before* is a release build and *after* a `quick` one, on an overloaded machine where runs differed by up to three times. *After* is the least of three runs.
So only the large differences mean anything, and the changes were not timed one by one: each row names the one that it mostly depends on. ClickHouse ran embedded, and gave the same answers.

| Question | Change | Before | After | ClickHouse | Goal |
|---|---|---|---|---|---|
| Distinct request ids | digests | 533 | 46 | 35 | 8 |
| Traces by model | digests | 208 | 63 | 28 | 20 |
| Distinct users by model | digests | 108 | 71 | 35 | 8 |
| The 20 dearest traces | bytes | 161 | 61 | 37 | 8 |
| The 20 slowest traces | bytes | 149 | 46 | 13 | 8 |
| A list of sessions | bytes | 73 | 64 | 40 | 8 |
| Tools by `TRACE(@call.model)` | bytes | 609 | 331 | 84 | 39 |
| An argument over 1,000 | [members in the sheet](sheet.md#tools-arguments-and-results) | 108 | 26 | 52 | 8 |
| A count by an argument | the same | 125 | 16 | 48 | 8 |
| `TRACE(a) TRACE(b)` | no second race in a small team | 55 | 28 | 42 | 39 |
| `TRACE(a THEN b)` | the same | 43 | 46 | 56 | 39 |
| A count by user | none | 16 | 17 | 22 | 8 |
| Tokens by model | one pass in the [check of repeats](repeats.md) | 56 | 63 | 20 | 8 |
| A count of all traces | none | 17 | 26 | not run | 20 |

The goals are 2, 5 and 10 CPU-s a TB. A search that reads nothing takes 3 to 4 of those CPU-ms.

## Left

- Totals by a model are mostly the check of repeats. Here only 566 of 37,513 traces have a span that could be one of a pair, but all are summarized. Listing those first would cost a team with ids on all its calls a pass for nothing.
- Every matching trace's id still goes to the coordinator, and through its temporary file of at most 2 GiB. So a count of traces does not work at any size.
- Profiles of the other totals are flat: no function has over 12%.
