# Reads besides the burst

Every feature was timed through HTTP, MCP, the command line and the page, on a small corpus, one of a few large segments and one of
thousands of tiny ones. [The figures](earlier-runs.md#other-reads) showed no cost in MCP, and about 5 ms for starting a
command. Two things stood out.

## The page's counts

They came after 760-840 ms on 3,000 segments, where the same count over HTTP took 215. The histogram's interval needs the first and
the last match, so the page made three searches in a row. It now asks for the last match beside the first page. On ten large
segments the counts then followed the hits by a median of 61 ms instead of 136; on 3,000 they came after 545 ms in all. The published run shared
its three cores with a history check, and has 996.

Letting the server choose the interval would save the third round too (not built). Searchers would have to count in fine buckets
and the coordinator merge them, for a number that the reader sees last.

## Counts while a deletion is pending

A segment can be counted from its footer if all its rows are visible. Any pending deletion switched that off for every segment of
the team, and a team that deletes steadily always has one. The list of fields then read the spans' recipes. The corpus of tiny
segments hid this, since those are read whole anyway.

| 86,000 spans in 10 segments, tables cached | no deletion | pending, before | pending, now |
|---|---|---|---|
| the list of fields | 2-4 ms | 19 ms | 2.5 ms |
| a count of everything | 1 ms | 11 ms | 1 ms |

The times are small, but they grew with the team and not with the deletion. A segment now looks the deleted traces up in its own
table of traces. The coordinator could have asked the directories instead (not built), but that adds a read of cold pages, while
the table is among those that searchers keep. A segment that does hold the trace is still read row by row: 42 ms for the list of
fields of a team with 238,000 spans in five segments.

## Which segments a deletion rewrites

The ledger leader rewrote every segment that a directory could not rule out. A team of 54 TB has 4,900 segments, and each trace about 1.4
false positives among them, so a thousand deletions would rewrite a quarter of it. It also looked every pending id up again every 2 s.

| how a directory's hit is confirmed | false rewrites of a segment with 16,000 traces, by arithmetic |
|---|---|
| not at all | 25% for 1,000 deletions |
| by its table of traces, which has 32 bits of each | 0.4% for 1,000, but 17% for the 50,000 that may be pending |
| by that table, and then the rows that it names (chosen) | none, for one more round of reads |

What the leader learns stays in its memory while the segment lives. A record in the ledger would survive an election, but an election
only costs one more pass. With over 32 ids for each segment in question, the directory is skipped: a look-up takes a read for each id, and a
segment answers for all of them in about three. That number is an estimate, and was not tuned.

The first test had segments of 50 spans, and passed without the confirmation: filters that small had no false positives.

Every search is still sent all pending ids, though its sources now share one copy of them.

## Left as it is

- A part of a value loads its whole span, 26 ms for 18 MB. Paging through that in MCP's 30 KB parts is 600 such loads, but
  `find` goes straight to the text.
- Deleting one trace rewrote 520 MB of a large segment, in 31 s. That is the price of segments that never change.
