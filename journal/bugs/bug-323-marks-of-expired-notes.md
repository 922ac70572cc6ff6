# Bug 323: Annotations that were saved again after they expired filled the ledger for good

**Found by** a model tester, on real processes.

**How it showed.** An idle ledger with no annotation standing took up to 235 MiB, and the team's spans were refused.

**Cause.** A job drops an expired copy, but applies no mark whose replacement is unsealed. A span's mark then goes when the cutoff passes its start. A note's start is no time, so its mark stayed.

**Fix** (`upkeep/purge/burial.rs`). The leader removes such a mark once its replacement is sealed, and every segment that could hold its copy has been asked. That frees those that have leaked already.
It uses the command by which a repair removes marks, so it needs no new format.

**Cost.** One more look at the marks of notes in each round.

**Tests.** `the_marks_of_notes_that_expire_before_…` in the simulation's `retention/kinds.rs`.
