# Bug 163: `accept-loss` returned while one node was the only voter

**Found by** a model tester, on real processes.

**How it showed.** Three nodes passed `/readyz` just after the command. When the one that had carried it out was killed, searches got 503s for good.

**Cause.** A group that goes on from its checkpoint starts with one voter. The other nodes turn unready only once a heartbeat brings them the new roster, and the command did not wait for that.

**Fix** (`node/rescue/voters.rs`). The command returns once every group has as many voters as the remaining nodes allow. After 20 s it names those that don't.

**Cost.** It takes a few seconds longer.

**Tests.** In the simulation's `losses/rescues.rs`, `any_node_may_fail_once_the_command_has_returned` and `the_report_names_the_groups_that_could_not_get_their_voters`.

**While it ran,** the other nodes still passed `/readyz` until their next heartbeat, and for good if none got through. The command now tells them before it forces a group, and they are unready until they have the new roster, or for 30 s if it is broken off
(`members/readiness.rs`). Test: `no_node_is_ready_by_the_roster_from_before_the_loss`.

## Two more that the tester saw

| What happened | Cause | Fix | Test |
|---|---|---|---|
| `accept-loss --yes` reported no loss, though it had forced the groups | Its first try failed after that, and the retry found all in order | The node keeps what each unfinished try had found, and the next report begins with it. A restart of that node, or a reply that is lost on its way, still loses it | `a_second_try_reports_what_the_first_had_done` |
| A backup whose `named/place` had decayed could not be updated | It was taken for one that an earlier release had spread over several URLs | The record is written again if there is one URL without a mark, or several that share one | `a_backup_whose_place_has_decayed_is_updated` |

## A drain that outlived the loss

A model tester lost three of four nodes while the fourth was being drained. It was then ready and took no writes, and left once two nodes had been added, so that three ready nodes had no failure to spare.
The root's `Leap` had kept its standing. It now calls off the drains of the nodes that answer, and takes back those that had left if no other can work. The report names them. That is one more field in format 4.
Test: `a_drain_that_had_counted_on_the_lost_nodes_is_called_off`.
