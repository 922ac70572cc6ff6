# Bug 84: one slow download got other teams' reads refused

**Found by** a model tester, on real processes.

**How it showed.** While a client read a trace of 150 MB at 1 MB/s, another team's span of 20 MB got a 429 at every try.

**Cause.** The reader fetched up to eight chunks ahead, and kept them at its client's pace in the share that all searches' results need: 42 of 59 MiB.
One giant span or a long reply did the same with no fetching ahead. Each download also kept its place at the scan door.

**Fix.**

- Chunks and finished replies have a share of their own, `Downloads`. A team gets a quarter of it or one span, and it holds two of the largest spans.
- A reader fetches only what its client reads in a second, in chunks from 256 KiB. A chunk that has waited 3 s is dropped and fetched again (`cluster/src/read/trace.rs`).
- A stream that has waited a second for its client gives up its place (`api/reply.rs`).

**What was left.** Two teams that each read a giant span slowly still filled the share: [bug 171](bug-171-slow-giant-downloads.md).

**Cost.** Downloads can take 260 MiB of a GiB, where the root has room. A client that is slow and then fast waits for a store read or two.

**Tests.** `a_slow_download_gets_no_reads_of_other_teams_refused` and `slow_downloads_keep_neither_their_places_nor_the_room_for_a_giant_span` in `faults/test_fairness.py`.
