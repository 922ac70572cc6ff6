# Bug 101: `accept-loss --yes` removed a node that its report had not named

**Found by** a model tester, on real processes, from an earlier tester's lead.

**How it showed.** The report named two lost nodes. A third paused for 2 s as `--yes` ran, and was removed too, with spans that only it had.

**Cause.** One failed call made a node silent, and a group's survey had a second of its own. Nothing tied the command to the report.

**Fix.**
- A silent node is asked before, during and after the 6 s of the roll call, and once more before the first change.
- A group's survey fails unless every node that has answered the roll answers it too.
- The node that the operator asked remembers whom its last report named. If `--yes` would remove another, it changes nothing and reports again.

**Cost.** `--yes` may have to be run twice. With no report before it on that node, it removes whoever stays silent throughout, as documented.

**Test.** `losses::rescues::a_node_that_the_report_did_not_name_is_not_removed_unawares`, in the simulation.
