# Bug 326: Annotations that a deletion dropped were counted as saved

**Found by** a model tester, on real processes.

**How it showed.** 26 of 36 requests that were saved just after a deletion of their trace said `dropped: 0`.

**Cause.** The gateway counted before the commit, and the ledger then dropped more.

**Fix** (`ledger/settle.rs`). The commit's outcome has the number that it dropped, and is remembered for a copy of the command. The gateway adds that to those that it left out itself.

**Cost.** Two fields of format 6. Until the format is raised, the count is as before.

**Tests.** `a_note_that_a_deletion_overtakes_…` in the simulation's `retention/kinds.rs`.
