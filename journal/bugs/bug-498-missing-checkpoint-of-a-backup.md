# Bug 498: `restore` took an earlier run's checkpoint for a missing one

**Found by** a model tester, on real processes.

**How it showed.** A destination refused deletions, and then lost its newest checkpoint. `restore` exited with 0, and the cluster had 100 of 1,000 spans.

**Cause.** The records of the runs only said which checkpoints don't count. Nothing asked for that of the last finished run.

**Fix.** A group that lacks it is named like one whose newest is corrupt, by `restore` and by a `backup` of that backup (`bucket/backup/runs.rs`).

**Cost.** One more listing for each group of a backup.

**Test.** `an_earlier_runs_checkpoint_does_not_pass_for_a_missing_one`, in the simulation.
