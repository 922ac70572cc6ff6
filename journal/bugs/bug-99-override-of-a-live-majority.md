# Bug 99: `accept-loss` overwrote a group that had a live majority

**Found by** a model tester, on real processes.

**How it showed.** One of five nodes paused for 3 s during a needless `accept-loss`. Up to 71 spans that were acknowledged meanwhile were gone.

**Cause.** A group was forced if nobody led it at one instant, so also between two leaders. The other voters went on committing, and the order's much higher term
then made a shorter log win.

**Fix** (`mesh/src/raft/force.rs`).
- A group whose running voters are a majority is never forced. The command waits for their leader, or fails.
- Members that are starting could still form one. So all that answer first end every term up to the order's, and the log is chosen from their reports after that.
  Whatever they commit later outranks the order.

**Cost.** One more round for each group that is forced. A running majority that can't elect a leader needs its links mended, or some of its nodes stopped.

**Test.** `raft::tests::recovery::an_override_erases_nothing_that_a_majority_commits_between_two_leaders`.
