# Bug 681: A voter that had been away got slow updates refused

**Found by** a model tester, on real processes. The fix of [bug 659](bug-659-restarted-voter-refuses.md) had left it, and no release has it.

**How it showed.** A node is paused for 3 s, and later comes to lead. All of 48 uploads of 20 s got a 503, though none had a rival.

**Cause.** A voter dates a commit by when it applied it, so all that it has caught up on seems late. As the furthest it overruled voters that knew better, and lagged by one commit.

**Fix** (`write/timeline.rs`). A gateway that votes needs no second for its own narrow leave, since it compares two times by one clock. And a request first takes the others' leave, which covers only the commits that they have. It is refused if it is then overtaken again, and they have got no further.

**Failed attempt.** The second change alone left the tester's script at 48 of 48. There the only voter that knew better gave a narrow leave, and the third had restarted.

**Left.** A node that does not vote is still refused in that case, as one narrow leave against one objection may as well be [a fast clock](bug-658-fast-clock-clears-a-slow-write.md).

**Cost.** An update that really is late may be proposed once more before its 503.

**Tests.** `a_voter_saves_a_slow_update_…` in the simulation's `resends/updates.rs`, and `a_voter_that_is_further_overrules_…` beside the code. The twin of the first for a gateway is expected to fail.
