# Every feature through every interface

## Method

`experiments/features/times.py` gives two clusters of three nodes the same files, and asks them in turn. One was a release build of `4701e789` without LTO, and the other 0.2.0. The store took 30-100 ms.
A cell has the median and the slowest of three tries in ms, with those of 0.2.0 in brackets. A single number is one try. Only a row's first try can be cold, and the page's time lasts until its hits and counts are shown.

**The machine had more work than cores,** so a difference under twofold shows little. There was one run on each input.

## What it found

| Gap | Cause | Now |
|---|---|---|
| **`annotate` took 2 to 5 s to change an annotation,** and HTTP 4 ms | The command names a revision, so its first try gets a 412. A request of one span leaves its place in line to the next that is the very same copy. But each try of an annotation has a new time, so each waited behind the last | 44-96 ms in a debug build. A refused annotation gives its place up. Letting any copy inherit it would let rivals take each other's places |
| A count by `@model` takes twice as long as in 0.2.0 | The searches for its hint | That is [no longer tried](hints.md#counts-by-an-alias), and the count takes the CPU that it did |
| Counting a pattern without a word takes 6 s on 2 GB, and `@tool` or a path into JSON over 1 s | They read the text of every candidate | Left |

These were not timed: gRPC and log records, waiting for new spans, backups and recovery, and the page's transcript, live mode and download.

## Real traces: 25 MB, 1,814 spans

They are LiveMCPBench's, and the word `file` matches 1,206.

| | HTTP | MCP | command line | page |
|---|---|---|---|---|
| import | | | 722 (547) | |
| flush | | | 1,715 (932) | |
| the newest 20 | 9, 21 (18, 120) | 20, 23 (25, 49) | 33, 47 (46, 48) | 307, 337 (262, 303) |
| an absent phrase | 4, 99 (6, 83) | 12, 107 (5, 6) | 20, 29 (30, 37) | |
| a prefix, oldest first | 14, 93 (14, 121) | 14, 18 (8, 17) | 51, 56 (47, 74) | |
| 1,000 hits | 60, 147 (67, 162) | | 109, 131 (204, 209) | |
| 20 traces | 10, 12 (33, 33) | 19, 19 (35, 38) | 29, 43 (45, 63) | 211, 229 (180, 193) |
| a count | 12, 21 (9, 12) | 8, 15 (7, 9) | 23, 25 (25, 29) | |
| a histogram | 13, 14 (8, 12) | 11, 17 (16, 25) | 48, 60 (49, 56) | |
| a count by an alias | 26, 36 (10, 12) | 44, 45 (27, 28) | 51, 73 (54, 59) | |
| a sum | 10, 18 (5, 13) | 14, 15 (14, 14) | 28, 32 (21, 45) | |
| `TRACE` with `THEN` | 22, 24 (36, 41) | 15, 23 (22, 23) | 35, 49 (56, 65) | 157, 158 (165, 191) |
| `@tool`, counted | 67, 291 (239, 297) | 49, 51 (48, 59) | 78, 185 (90, 100) | |
| a pattern with a word | 33, 38 (74, 94) | 44, 48 (35, 72) | 45, 58 (45, 47) | 272, 299 (193, 261) |
| a pattern without, counted | 502, 601 (546, 666) | 741, 786 (822, 993) | 585, 698 (568, 982) | |
| field names | 1, 2 (3, 13) | 2, 2 (3, 3) | 10, 12 (18, 19) | |
| an outline | 2, 6 (5, 11) | 3, 3 (3, 8) | 16, 17 (14, 15) | 131, 138 (126, 127) |
| a whole trace | 4, 4 (5, 5) | | 13, 14 (16, 18) | |
| a span's values | 3, 3 (4, 7) | 4, 4 (4, 4) | 11, 11 (12, 15) | |
| a span's matches | 4, 5 (6, 6) | | | |
| an export of 100 traces | | | 167, 268 (297, 667) | |
| the status | 5, 10 (4, 7) | | 15, 32 (15, 15) | |
| a computed field, counted | 5, 5 | 3, 3 | 10, 13 | 177, 183 |
| a path into JSON, counted | 120, 137 | 115, 116 | 101, 114 | |
| `p95(@span.duration_ms)` by `@call.model` | 2, 2 | 2, 2 | 8, 10 | 117, 167 |
| `traces` by `TRACE(@call.model)` | 4, 10 | 4, 10 | 15, 19 | 209, 209 |
| what is new since a snapshot | 3, 3 | 1, 2 | | |
| an annotation | 7, 7 | 7, 12 | 2,013, 2,488 | |
| a search by it | 8, 13 | 7, 17 | 16, 16 | 180, 192 |
| a transcript | 6, 12 | 5, 5 | 17, 18 | |
| a Parquet table of the matches | | | 67, 111 | |
| limits | 5, 6 | | 18, 18 | |
| a key across teams | 2, 3 | | 13, 18 | |
| `may-stop` | | | 17, 22 | |
| a deletion | 4 (3) | | | |

## Generated traces: 2 GB, 42,121 spans

They have a new seed, 90417, and the word `error` matches 38,586.

| | HTTP | MCP | command line | page |
|---|---|---|---|---|
| import | | | 21,673 (19,355) | |
| flush | | | 2,580 (1,954) | |
| the newest 20 | 8, 10 (95, 201) | 10, 127 (17, 142) | 22, 22 (32, 42) | 132, 163 (131, 212) |
| an absent phrase | 4, 42 (6, 77) | 48, 98 (9, 9) | 22, 22 (22, 23) | |
| a prefix, oldest first | 10, 175 (13, 127) | 11, 15 (13, 14) | 33, 39 (25, 35) | |
| 1,000 hits | 151, 282 (114, 204) | | 114, 146 (97, 145) | |
| 20 traces | 15, 20 (12, 15) | 17, 56 (18, 75) | 29, 29 (37, 37) | 141, 185 (185, 249) |
| a count | 16, 17 (17, 32) | 11, 24 (14, 19) | 25, 26 (38, 39) | |
| a histogram | 15, 15 (16, 29) | 16, 17 (17, 19) | 30, 31 (31, 41) | |
| a count by an alias | 175, 245 (88, 167) | 118, 135 (48, 55) | 164, 170 (73, 79) | |
| a sum | 80, 157 (71, 118) | 132, 260 (79, 106) | 201, 203 (81, 94) | |
| `TRACE` with `THEN` | 80, 141 (89, 145) | 123, 169 (167, 296) | 105, 123 (115, 132) | 270, 287 (291, 303) |
| `@tool`, counted | 1,801, 4,823 (2,289, 2,570) | 1,694, 2,572 (1,046, 3,087) | 1,421, 3,974 (892, 932) | |
| a pattern with a word | 62, 145 (202, 484) | 90, 130 (219, 311) | 121, 125 (269, 295) | 745, 815 (503, 749) |
| a pattern without, counted | 6,095, 9,302 (4,314, 7,969) | 7,373, 9,652 (6,344, 7,026) | 7,010, 8,156 (4,014, 4,945) | |
| field names | 3, 3 (3, 3) | 3, 3 (4, 4) | 10, 10 (12, 12) | |
| an outline | 3, 3 (3, 3) | 3, 3 (3, 3) | 11, 12 (11, 13) | 105, 110 (76, 93) |
| a whole trace | 20, 21 (19, 29) | | 48, 53 (62, 65) | |
| a span's values | 4, 6 (5, 5) | 4, 4 (5, 6) | 18, 19 (20, 22) | |
| a span's matches | 7, 9 (9, 9) | | | |
| an export of 100 traces | | | 540, 572 (535, 573) | |
| the status | 3, 3 (3, 3) | | 11, 22 (11, 12) | |
| a computed field, counted | 4, 5 | 3, 4 | 13, 13 | 134, 137 |
| a path into JSON, counted | 1,337, 1,346 | 1,281, 1,374 | 1,179, 1,252 | |
| `p95(@span.duration_ms)` by `@call.model` | 4, 5 | 3, 4 | 9, 10 | 80, 90 |
| `traces` by `TRACE(@call.model)` | 27, 29 | 28, 28 | 34, 35 | 110, 121 |
| what is new since a snapshot | 1, 2 | 1, 2 | | |
| an annotation | 4, 4 | 4, 4 | 3,015, 4,814 | |
| a search by it | 5, 5 | 5, 5 | 11, 11 | 95, 125 |
| a transcript | 18, 22 | 15, 20 | 28, 29 | |
| a Parquet table of the matches | | | 690, 826 | |
| limits | 4, 15 | | 15, 15 | |
| a key across teams | 1, 2 | | 13, 17 | |
| `may-stop` | | | 17, 18 | |
| a deletion | 5 (2) | | | |

## Files as people save them

`import` was given 84 variants of two small files of JSON, with other line ends, spacing, scripts and spellings of numbers. It misread none.
It exited with 1 for nine, each time naming the line: a Markdown fence, a comment or a trailing comma in either file, and three values of `kind` that are no number.
