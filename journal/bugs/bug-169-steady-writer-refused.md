# Bug 169: A steady writer was refused once another team searched

Found by a model tester.

## How it showed

Of 2,000 one-span writes a second through one node, 4-22% were refused, and 83% on busy cores. One search in 5 s was enough. `9941ae1` took them all, and kept the other team within 2x.

Once, without a traced cause, 3 of 40 spans of 40 MB got a 503 through a gateway.

## Cause

Since the fix of [bug 83](bug-83-small-writes.md), overhead makes a flood. The restraint then rested it until five probes in six were under 400 µs, which a loop that is two thirds busy misses. Other teams' searches
took only 1.1 times as long there, but nothing looked at them. A writer on a schedule does not slow down when it is held back, so its line grew, and that allowed the longest rest.

## Fix

A node compares each team's searches with what they take while it is calm (`engine/src/bystanders.rs`). Searches of over twice that ask for rest, quicker ones give it back, and the probes raise the rest only as far as it is asked for.
Once a flood is held back the aim is 1.3 times, or 1.6 if it is one of writes that are being refused. Probes alone still act when the loop is jammed, and for teams whose searches end on other nodes.

In turn with the build before, the tester's script gave these refusals:

| Writes a second; searches | Before | After |
|---|---|---|
| 2,000; 10 | 9,206 of 24,000 | 0 |
| 2,000; 1 | 9,129 of 24,000 | 0 |
| 1,200 with a peak of 3,000; 1 | 6,684 of 18,001 | 0 |

## Failed attempts

Three nodes shared three cores of a busy machine, whose unloaded median moved between 2.7 and 4.6 ms. Each figure is one run.

| Attempt | Result |
|---|---|
| Count searches of over 1.8 times the usual, and aim at one in three | 1,863 of 8,000 steady writes were refused |
| Bear twice the usual, and aim at 1.5 once that is passed | None of 10,000 was, but floods stayed at 1.7-2.2x. A node does not see what it costs searches on other nodes |
| Aim at 1.3 whenever the flood has a line | Floods were at 1.2-1.7x. A steady writer that had been held back once never got free: 3,961 of 12,000 |
| Rest small writes for a jam of 2.4 ms, like any flood | 28-49% of 1,900 a second were refused, with the other team at 1.1-1.5x |

## Cost

Other teams may now take up to twice as long beside a busy team that is not held back. A flood of small writes is held back a second or two later, since it takes three slow searches of one team or more.
Each search takes the pool's lock once more, and a node remembers each team that searched for an hour.

A writer that does slow others twofold, even for a second, is still held back and can get 503s. On a busy machine one round of nine lost 39% of its writes although the rate was borne before and after it. A later round lost 65%, and its searches were recorded:
four in a row took 2.0 to 3.4 times the usual as the writes began, and the round's median was 1.1 times. So a slowdown of 0.4 s can cost the writer seconds of refusals. Why it is not let go sooner was not found.
A writer near a node's capacity can also be refused if the other team has only parts of its searches there.
A team whose searches differ much can seem slowed when it is not, and the probes then decide as before.

## Test

`test_a_steady_writer_is_not_refused_for_another_teams_search` in `faults/test_fairness.py`. It sent 3,000 writes a second at first, which a busy machine refuses with no searcher at all. It now takes the highest
rate at which the writer's own searches, for which nobody is held back, stay within 1.4x. [Changed tests](../changed-tests.md#the-steady-writer) has how it tells noise.

In `restraint::tests`: `small_writes_that_slow_nobody_twofold_…`, `a_writer_that_was_refused_for_a_passing_slowdown_…` and `refused_searches_keep_a_third_or_more_…`.
