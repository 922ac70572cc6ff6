# Conditions on a run's measures, and the largest hits

`TRACE(query BY keys HAVING measure > n)` is a table by trace and keys, of which only a verdict for each trace is wanted.

| Step | Where |
|---|---|
| With keys, each source makes its own groups and sends one number for each trace: it holds, or it fails | `index/src/search/facets/having.rs` |
| The numbers are added up as counts are. A trace that only one source has is settled | `cluster/src/read/keys/having.rs` |
| Only the other traces send their groups, which are merged and judged on the coordinator | the same |

Keys are 128-bit digests here, since nobody sees them. A [sheet](sheet.md) keeps the digests of tools' arguments and results, so a search for loops reads no text, not even to confirm.
Texts of over 256 bytes get BLAKE3, and shorter ones XXH3. Among 2^32 distinct values, two are equal by chance with a probability of 2^-65. XXH3 does not resist a sender who wants two of their own short values to count as one.

| Not chosen | Why |
|---|---|
| Send every group to the coordinator | A search for loops has a group for nearly each call |
| A stored mark on the traces that lie in one segment | A segment can't know that: a later span of the trace may come at any time. At least 28% of a live team's traces lie in several segments, so by arithmetic the gain is at most 3.5 times |
| Read the text of equal digests to confirm | It would read the longest values of just the runs that loop, to rule out that chance |

On 3.9 GB of real traces, as in [groups as bytes](groups-as-bytes.md#measurements), where 10 CPU-s a TB are 39 CPU-ms:

| A count of the traces that | CPU-ms |
|---|---|
| made one call three times | 31 |
| got one result for it three times | 28 |
| took over a minute | 34 |
| used over a million tokens | 58, with the check of repeats |

| Least ms of five, for all spans and with a rare word | HTTP | MCP | Command line |
|---|---|---|---|
| A page of the runs with a loop | 49; 12 | 73; 10 | 92; 24 |
| The 20 `largest` by an attribute | 27; 5 | 22; 6 | 74; 41 |
| `first`, `last` and `duration_ms` by tool | 14; 5 | 11; 5 | 45; 48 |
| 100 traces by `duration_ms`, at `offset` 30,000 | 78; 4 | 78; 6 | 64; 30 |

The command line starts a process, and with `--largest` it also asks for each hit's number.

## `largest`

Each source reads the field's numbers for its matches, and sends its best rows after the cursor (`facets/leaders.rs`). The coordinator keeps the best of those, and reads them as hits (`keys/largest.rs`).
Every page costs a pass over the column. The bounds in a footer are not used to skip segments.

With `group_by`, a trace whose first hit expires between two pages may be shown again by its next one.
