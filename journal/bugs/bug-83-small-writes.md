# Bug 83: A flood of small writes slowed other teams 2.9-5.9x

The journal had admitted it for other floods of spans. A model tester repeated it with small requests.

## How it showed

One span a request, 600 at a time, on three nodes that share three cores. Nothing was refused, and nothing rested.

## Cause

The socket threads used 1.9-2.4 cores, of which under a tenth was charged to ingest. HTTP, calls between nodes and commits were charged to nobody, so the team never looked like a flood.
Had it, a rest would have held back only its work on the pool, of which it has almost none.

## Fix

A request's *overhead* is now charged to its team (`engine/src/overhead.rs`): its handler's measured time, and fixed amounts for its socket, for each end of a call between nodes, and for a commit.
The [restraint](../restraint.md) takes a quarter of the event loop in overhead for a flood, as it does a third of the pool, or a part of each.

A flood's admitted requests then start in a line, spaced so that their overhead gets a quarter of the loop at the usual rest, and an eighteenth at the longest. The same probes set both. The line is inside
the door, which sees it as queueing, and narrows, refuses and hints as for any other. A line of over 16 requests allows the longest rest, as many refusals do: clients that wait for their replies are never refused.

The line has a clock of its own, and neither steps nor the bulk of bodies count toward it. A steady team of large requests was once [taken for a flood](../restraint.md#a-steady-team-taken-for-a-flood) and fell behind for good. Such a team
has little overhead, so its rests are as before. For the same reason overhead does not count toward the share of the loop that steps may use.

## Cost

While another team's searches [are slowed](bug-169-steady-writer-refused.md) and the event loop is late, a team of small writes gets about 150 a second through each node of two cores at worst, and the rest get 503s. The flood above
kept about a quarter of its rate. Each request takes the pool's lock three times more, and each call between nodes once at either end.

## Test

`a_flood_of_small_writes_does_not_slow_other_teams` and `a_flood_of_repeated_text_does_not_slow_other_teams` in `faults/test_fairness.py`, and `restraint::tests::overhead_alone_makes_a_flood_…`.

The tests of promise 6 compare each round of a flood with the mean of unloaded seconds right before and after it, and a refused search counts as endless. Two rounds must keep the promise, or four if one has broken it,
and a second that breaks it fails the test. A round over 2x does not count if other programs took a tenth of the test's cores, or if the machine's speed changed enough to explain it.
