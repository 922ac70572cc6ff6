# Bug 533: in an outage, idle teams shrank a quiet team's room to one batch

**Found by** a model tester, on real processes.

**How it showed.** With 1,500 idle teams, the bucket down and twelve busy teams full, quiet teams got a 503 after 512 to 1,536 spans.

**Cause.** Past two shares, the fix of bug 372 left each team an equal part of the third. Teams that hold nothing count too.

**Fix** (`upkeep/budgets.rs`). A team may also have a 32nd of what is left of two and a half shares. Dividing by the teams that hold something was rejected: as they come one by one, their parts add up without bound.

Each group also had a ceiling of its own, with the same flaw. So quiet teams in a group with two or more full ones still had only an equal part of its budget. That ceiling now ends with format 6 (`ledger/allowance.rs`),
since the leader's bound on all groups of a voter holds without it. Format 5 keeps it, because 0.3.0 must apply a tick alike.

**Cost.** The bound is three and a half shares in place of three, which is 36 MiB more on a node of 1 GiB. Nothing changes with up to 64 teams.

**Test.** The two `idle_teams_leave_a_quiet_team_its_room_…` in the simulation's `outages.rs`. With the group's ceiling, none of eight quiet teams had room in the second.
