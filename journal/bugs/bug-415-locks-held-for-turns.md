# Bug 415: A key across teams slowed its teams' own searches

A model tester found it.

## How it showed

One key across twelve teams kept 300 top 20s under way. The teams' own searches took 72 ms in place of 3.4, of which 71 were in the stage `barrier`.

## Cause

All readers of a team queued for one Tokio mutex, and whoever held it made the next barrier. Tokio hands a lock to the first waiter, whether or not that can run. The key's searches got it, and kept it while they waited for the key's turns.

## Fix

`cluster/src/base/rounds.rs` runs such an errand in a task of its own, and all who came before it began share its outcome. Every lock that requests await was then read for the same mistake:

| Lock | Shared by | Now |
|---|---|---|
| A team's barrier | The team, keys across teams, its seals and writes | Rounds |
| The members' time, and the bucket's | All teams of a node: annotations, the request log, keys across teams, retention | Rounds, and no wait while the last reading holds |
| The comparison with witnesses after a standstill | All teams' overtaken writes, and no search | Rounds. With the lock, each write also waited out its own comparison while no witness answered |
| The call that followers wait for | The team, and keys across teams | One for each who pays |
| A lane, an extent's records, a tail's write lock | One team's writes. Its searches wait for one step | As it was |
| The bucket's checks, replays, slots for seals | Tasks on the event loop, which need no turn to go on | As it was |

Only the first was shown on real processes. With the fix the teams' median was 4.6 ms, between unloaded ones of 4.5 and 6.2.

## Cost

A barrier is one more task, and begins when its caller's slice ends. It runs to its end even if all callers leave, and a view's changes are applied on the event loop, charged to nobody. Callers now share a barrier's failure too.

## Tests

`callers_share_a_later_round_and_wait_for_nobody_who_gets_no_turn` in `rounds.rs`, `updates_do_not_wait_for_each_others_…` in the simulation, and the script `overload_key_across_teams_slows_its_teams`.

The changed order of tasks made one scenario of the simulation leave five counts unjudged, since over ten writes were undecided at once. Two seeds of thirty did that before the change, and two after it.
The checker now also tries the earliest so many of such writes, so it judges more reads and excuses none.
