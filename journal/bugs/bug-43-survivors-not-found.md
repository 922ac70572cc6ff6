# Bug 43: `accept-loss` threw away what intact survivors held

**Found by** a model tester, on real processes.

**How it showed.** Three seeds came back empty, and two nodes ran on with everything. `accept-loss` lost 80 of 80 unsealed spans, and said "Gave up 0". It
did the same if the survivors had restarted, or if it was sent to a new node.

**Cause.** The node that carried it out knew only its seeds, found no copy of a group, and founded it anew from the checkpoint. The report counted only what
that checkpoint listed, and the report without `--yes` had looked at nothing.

**Fix.** It looks first (`node/rescue/`).
- It asks every node that a roster, a log, an extent or the bucket's records of voters name.
- It then calls the roll through the bucket. A node that answers there is added if it can be reached, and stops the command if not.
- It replays the best log of each group, so both reports come from one plan. They name each group's source, and say what can't be known.
- A node that comes back before the first change stops the command.

Its messages were also unsafe when late, which model testers had found by reading. The command and each `Force` now ask their sender whether it still waits,
and a `Force` names the log that it was planned on. `GiveUp`, `Repaired` and the root's `Leap` name the state that they were decided on.

**Cost.** Both forms of the command take at least 6 s, and need the bucket. The root's `Leap` gains a field in format 4.

**Tests.** `losses::rescues`, in the simulation. `the_survivors_are_found_whichever_node_is_asked`, `a_majority_that_is_only_cut_off_…` and `the_report_counts_…` failed
before the fix. Late messages: `a_command_that_arrives_after_…` there, `an_override_that_arrives_after_…` in `mesh`, and the tests of `ledger/revision.rs`.

**Afterwards** a model tester found that a first node with a disk from before the others joined still reported "Nodes that don't answer: none". It asked the voters that the bucket names,
but did not count them as silent. It does now (`the_report_of_a_loss_names_the_voters_that_an_old_disk_never_knew`).

**Beside an earlier release,** another model tester split a running cluster of `751130b`: one node had been upgraded alone, and its `accept-loss` took the others for silent, since they speak another protocol and don't answer through the bucket.
It now refuses to remove a node that greets it so (`a_node_of_an_earlier_release_is_not_taken_for_lost` in `faults/test_accept_loss.py`). The start of the upgraded node still asks only its seeds.
