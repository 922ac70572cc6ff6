# Bug 102: with every voter lost, `accept-loss` dropped spans that all their holders had

**Found by** a model tester, on real processes.

**How it showed.** Three ledger nodes were lost 12 s after the last write. All 80 unsealed spans were gone though their three holders were intact, and it said "Gave up 0".

**Cause.** A commit of spans asked for no checkpoint, so a quiet group's checkpoint never listed it. The report counted only what the checkpoint listed.

**Fix, in part.** A leader now asks for a checkpoint within a second of a commit (`Command::Count`), so the bucket lists it about 6 s later. The report counts the batches that
remaining nodes hold and nothing lists, before `--yes` too.

**Still lost:** the commits of those last seconds. A journal has their bytes, but not whether they were committed, in which order, or whether the other parts of their request
survive. Saving them again as new writes would need each extent replayed and sent through the write path, and was not built.

**Cost.** A group that takes any spans writes a checkpoint every 5 s, and one small record a second. There is a new command in format 4.

**Test.** `losses::rescues::holders_keep_their_spans_when_every_voter_is_lost_and_the_last_seconds_are_reported`, in the simulation.
`holders_keep_the_spans_of_the_last_seconds_when_every_voter_is_lost` shows what is still lost, and is expected to fail.
