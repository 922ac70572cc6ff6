# Bug 88: lasting 503s once deleted ids fill a ledger group

**Found by** a model tester, in the project's own records. **This is open.**

**How it showed.** On one node of 1 GiB, 100 teams deleted about 10,000 new trace ids a second. After 3.4 million, in the sixth minute, deletions began to get 503s:
105,209 of the next 443,000. A team that had deleted only one id still could, and so could one of the hundred.

**Cause.** The ledger keeps every deleted id in memory for good. Once a group's room is full, each team with an equal share is refused (`ledger/room.rs`), and the retry hint can't help.

**Not attempted.** A fix has to keep the ids in the bucket, and consult them when spans arrive. That is a new stored format, and there was no time for it.

**Test.** `a_team_can_go_on_deleting_traces` is expected to fail. It shrinks the room, since filling a real one takes six minutes. `a_team_that_fills_the_ledger_leaves_the_others_their_shares` checks who is refused.
