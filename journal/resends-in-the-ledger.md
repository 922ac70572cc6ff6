# What a resend costs the ledger

## The problem

In [the first run of the mended system](full-size.md), the largest team's ledger group had no working leader for 80 s. The event loops of its five voters stood still for 3-36 s at a time.
Each voter spent about 25 CPU-s more than other nodes, and the same amount, so the work was in applying the log. It began with the first timeouts, and ended when the team's extents had been sealed.

A commit that repeats a saved span asks whether that copy is in another unsealed extent. `Extents::having` answered by putting every batch of those extents into a B-tree.
A team of 200 MB/s has 20 writers, and 140,000 unsealed batches after 25 s. So one late reply made its request's next try a few hundred times dearer, on every voter, and that made more replies late.

The same commit also walked all 6,680 segments to find the damaged ones.

## What we do

The first 32 numbers are sought in place. Only a caller that asks about more, as a seal does for its marks, has the batches sorted. The damaged segments are remembered until the next swap. No command's effect changes.

| One call, on 20 extents of 7,000 batches | B-tree | Now |
|---|---|---|
| 1 number | 6.7 ms | 0.007 ms |
| 10,000 numbers | 7.5 ms | 4.2 ms |

These are of the function alone, on a busy machine. A number that no extent has takes a look at every batch, which is about 0.05 ms by arithmetic.

Sorting at once, as the only path, would still take about 0.7 ms a commit. A sorted copy that each commit extends would double what a view holds and copies of its extents.

## What was not shown

**The collapse was not reproduced on one machine.** Ten and twenty local nodes took the same team's 200 MB/s, and were frozen for 3-7 s, some or all at once. No profile had the ledger at over 1%, probably since few of the failed requests had been committed.
The cause is therefore inferred, from the voters' equal CPU, the code and the timing above. No test guards the cost, only the answers of both paths.

Our first guesses were the new lists of tables, whole views sent to writers, and deletions. But followers stood still too, the stalled voters sent little, and local runs had the same deletions.
