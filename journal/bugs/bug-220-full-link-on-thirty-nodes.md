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

## It came back

A later run took 1.61 times what the reads need, where the first had taken 1.38 and the test allows 1.5. No commit had caused that. Tokio wakes those who share a read in random order,
and one binary took 1.32 to 1.61 over 16 seeds of that order. With other draws of the load, 5 runs of 12 missed the limit, and two of those did not end.

In the bad runs that were traced, a node had taken the shared queue for a slow store. It then bore delays at which the others cut, took their share of the link, and let in every search that they refused.

| How it got there | Fix |
|---|---|
| It raised its usual time so far that reads timed out before any answer was late | Reads that time out in order, within 6 s of such a raise, undo it and start the limit |
| The first queue took 5 of the 6 s that cuts have to bring answers in time | Those 6 s start again when a read times out in order |
| A queue that swings between 0 and 150 ms looks like a store whose times scatter | Scatter says nothing once reads take under a quarter of what they did at worst |

Now the 16 seeds take 1.32 to 1.39, and 30 other draws of the load 1.27 to 1.42.

| Failed attempt | Result |
|---|---|
| The first fix alone | 7 runs of 20 missed the limit |
| The first two | 5 of 20 missed it |
| Disregard scatter in answers that would not have started a limit | None of 30 missed it, but a store that does scatter failed 82 searches of 120, in place of 5 |
| Cut at the stricter threshold for 6 s after a store that seemed slow is quick again | It cured the case below. A store that is slow every other second failed up to 847 searches of 1,200, in place of none |

## What is left

A node can still take a queue for a slow store if that stays too short for reads to time out. With a near variant of the fix, on a link that carries a quarter of the burst, one draw of 30 took 1.63 times as long for that,
and the others 1.08 to 1.41. Nothing notices a queue in its first 300 ms, so on the narrowest link nearly all searches of the first 2 s fail and are asked again. Forty nodes were not run again.

## Cost

If the store fails while the link is full, searches can get a 429 in place of a 503 for 6 s, where it was 2 s. So can those of a store that turns slow and then hangs.
Of 396 simulated runs on stores that are only slow, three changed with the later fixes, all at 0-3 s a read. The worst had 187 refusals in place of 172.

## Test

`a_crowd_that_fills_the_link_...` in `engine/tests/engine/throttling.rs`, which CI runs with `THROTTLING_SIZE=30x56` too. Its runtime is seeded, with the seed that took 1.61 without the later fixes. It takes 1.39 with them.
