# Bug 532: updates behind a rotten record were undone if the ledger kept its majority

**Found by** a model tester, on real processes.

**How it showed.** After `accept-loss`, five acknowledged updates were listed as conflicts, and the old versions stood.

**Cause.** Such a team takes writes during the command. A claim could replace all copies from before the leap or none, so the fix of bug 330 chose none.

**Fix** (`found/committed.rs`). `Claim::Stood` replaces the copies up to the sequence number that the command saw, and no later one.

**Cost.** A new claim in format 6.

**Left.** Until the format is raised they are still listed as conflicts, and an import that names them saves them. No claim of format 5 has a bound, and one without would undo a client's update from during the command.
The command could wait for the replay and then import them with its bound. That was not built, since it would have to wait out the team's repair.

**Test.** `an_update_behind_a_rotten_record_stands_…` in the simulation's `losses/rot.rs`. None has a client update the same span during the command.

**What is left** shows in `faults/scripts/update_behind_a_rotten_record_is_undone_in_format_5.py`, which is expected to fail.
