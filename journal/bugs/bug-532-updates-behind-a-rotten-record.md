# Bug 532: updates behind a rotten record were undone if the ledger kept its majority

**Found by** a model tester, on real processes.

**How it showed.** After `accept-loss`, five acknowledged updates were listed as conflicts, and the old versions stood.

**Cause.** Such a team takes writes during the command. A claim could replace all copies from before the leap or none, so the fix of bug 330 chose none.

**Fix** (`found/committed.rs`). `Claim::Stood` replaces the copies up to the sequence number that the command saw, and no later one.

**Before format 6** (`node/rescue/cut_off.rs`). No claim has such a bound. `Claim::Proven` replaces all copies from before the leap, which is the same unless a client has replaced one of these spans between the command's look and its leap.
So the objects enter the ledger as unproven. From the leap until its repair the team takes no writes, and its marks show whether that has happened. If not, a job changes their claim, by a command that 0.3.0 applies alike. If that step fails, the updates are listed as before.

**Turned down.** The command could wait for the replay and then import them with its bound. It would have to wait out the team's repair, and searches would get the old versions in between.
The step first came after the root's leap. But if the damaged record is a receipt, nothing holds up the repair, so it now follows each group's own leap.

**Cost.** A new claim in format 6. Before it, one read and two commands for each such team.

**Left.** Before format 6, all of a team's updates are only listed if a client replaces one of the spans behind the record during the command, or the command is broken off just after its leap. So are those of an object that has a span from before a cutoff of the team's retention.
Sparing only the replaced span would take a new object, since any later loss makes all entries due again. An import that names them saves them. The holder and the node that runs the command need this release.

**Tests.** `an_update_behind_a_rotten_…` in the simulation's `losses/rot.rs`, in both formats. Without the step, the one that expects the update fails. Without the look at the marks, a client's update from during the command is undone. One is expected to fail, and shows what is left.
`faults/scripts/update_behind_a_rotten_record_is_undone_in_format_5.py` fails without the step. It also passed with two of three voters on 0.3.0, and the update stood after all nodes had gone back to that release.
