# Bug 260: After a 412 a command went to the next node, so `accept-loss --yes` removed a node that no report had named

**Found by** a model tester, in the fix for [bug 236](bug-236-late-command-behind-a-balancer.md).

**How it showed.** With two live nodes in `--url`, a third node fell silent between the report and `--yes`, and was removed with its 2,000 acknowledged spans (2 of 2 runs). With the second URL paused, `team create` took 15 s.

**Cause.** Only the node that gave the report remembers it. That node now answered the first try with a 412, and `cli/client.rs` sent each further try to the next node.

**Fix.** After a 412 the command asks the same node. It costs nothing.

**What stays.** Behind a load balancer, the report and `--yes` can reach different nodes, as they always could.

**Test.** `accept_loss_with_several_urls_removes_no_node_that_its_report_did_not_name` in `faults/test_late_tries.py`.
