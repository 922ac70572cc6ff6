# Bug 220: a burst on a full link still collapsed on thirty nodes

**Found by** a model developer, who ran the test of [bug 80](bug-80-full-link.md) at a size that CI left out. It was shown only in simulation.

**How it showed.** Thirty nodes sent 56 reads a round over a link that carries a ninth of the burst. After 52 s, 3 of 600 searches had been answered, and the link's queue was 39 s long.

**Causes and fixes** (`engine/src/store/throttle`). The queue is 2 s long before any node has seen a late answer, and reads time out at 2 s. Each cause showed once the one before was fixed.

| Cause | Fix |
|---|---|
| Two seconds without an answer lifted the limit, so all waiting reads were sent at once | The limit outlasts 6 s of silence. Reads still fail after 3 s of it |
| A node whose first reads met the others' queue took that for the usual time, and kept the queue up | If it cuts within 6 s, it goes back to the time that it had before |
| It looked for a quick answer in the 2 s before the late ones landed | It looks before they were sent |
| Reads that had timed out and awaited a turn counted as in flight, so a cut could raise the limit twelvefold | Only reads with a turn count |
| Nodes that were cut to three reads had backlogs of a hundred rounds, while the others let searches in | A long backlog grows the limit up to fourfold in a round trip, in place of 1.4 times |

**Failed attempts.** A floor under each cut, at the root of the waiting reads, kept the queue from draining. Letting the limit only triple left one run unfinished.

**What is left.** The outcome at this size swings with small changes: variants of the fix took 1.3 to 1.9 times what the reads need. With near variants, 34 nodes of 48 reads kept the queue short but did not finish
within twice that, and 40 nodes of 56 had a queue of seconds when the run was stopped at 8 s. Nothing notices a queue in its first 300 ms.

**Cost.** If the store fails while the link is full, searches can get a 429 in place of a 503 for 6 s, where it was 2 s.

**Test.** `a_crowd_that_fills_the_link_...` in `engine/tests/engine/throttling.rs`, which CI now runs with `THROTTLING_SIZE=30x56` too.

**Still open.** On a later commit the narrowest link took 1.61 times as long, where it had taken 1.38 and the test allows 1.5. The cause is not traced. The limit stays, and CI expects that size to fail.
