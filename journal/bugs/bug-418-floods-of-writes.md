# Bug 418: A flood of writes slowed counts throughout, and all searches at its start

A model tester found the first. The second is what [bug 88](bug-88-floods-of-valid-searches.md#what-is-left) left.

## How it showed

One team sent requests of 0.9 MB on 96 connections, to three nodes with one core each. The figures are other teams' medians against unloaded, from one run each on a busy machine.

| The others | Before | After |
|---|---|---|
| count, one at a time | 3.5x | 1.4x |
| count, 30 at once | 3.6x | 1.8x |
| ask for top 20s, 30 at once | 2.2x | 1.6x |
| ask for top 20s, in the flood's first second | 1.3-4.0x in six rounds | 1.2-1.8x in twelve |
| count, while the writer also floods with searches | 2.1-2.4x without the last two changes below | 1.9x |

The last two figures after are of a build without link-time optimization.

## Causes and fixes

The [limit on a flood](../scheduler.md#floods-without-the-restraint) was sound, and its inputs were not. A build that logged each step showed the third and fourth. The others were read.

| Cause | Fix |
|---|---|
| Scans did not report to it | They do, by the time of their stages, since a stream stays for as long as its client reads |
| Thirty searches of one team looked like a burst of many teams, which ends the limit | They count as one, and share one step of the limit. The writer's own don't count |
| Large writes wait mostly in sockets. With 30 inside, their measured waits were about 10 ms, so the limit began late or was dropped | For large writes 2 ms will do, after two slow searches in a row |
| Writes were large by a mean of their CPU time, which was about the threshold of 1 ms | The memory that they hold counts too |
| The usual time followed the slow searches: until the flood was found out, while its writes drained, and by the writer's own searches | It moves at a fifth of the pace beside a dominant writer, and not at all in the other two cases |
| Each node waited for a slow search of its own, and one node without a limit slows all | Over 16 large writes of a dominant team that queue for 10 ms start the limit, if others search at least twice a second |

Without the last, 2 of 31 first seconds passed 2x. In two of the six rounds before any change, the limit never began.

## A wrong turn

Once parallel searches counted as one, thirty quick ones raised the limit 66-fold before the next burst. And a flood of searches, which is slow by itself, could have had another team's writes limited.
So such searches share a step, are allowed their siblings' CPU time, and say nothing while their team crowds its door.

## Cost

A team with three quarters of a node's requests and large writes is limited sooner, and then keeps about half of its rate. That needs other teams' searches, as before.

## What is left

- The margin is thin for parallel counts, and beside a team that floods with writes and searches at once.
- A node still limits a flood only for searches that come through it. With the flood on one node and the searches on the others, they took 1.1-1.3x.

## Tests

Five in `engine/tests/engine/isolation.rs` that are about writes being limited. The old engine failed the four that were run on it; the one of a rush came later.
`the_start_of_a_flood_of_large_writes_does_not_slow_other_teams` passed five runs of five, with ten rounds of 1.0-1.9x, and is no longer expected to fail. Those runs were without link-time optimization.

The fault tests of promise 6 became stricter, since steady floods now give 0.9-1.4x. Every flood is judged from its start, the first and coldest too, and a round over 4x for three seconds on a quiet machine fails at once.
They still forgive one round over 2x if four keep it, and skip on a noisy machine: a second has only 30 searches.
