# Bug 444: A restore erased spans that a longer retention was keeping

**Found by** a model tester, on real processes.

**How it showed.** A retention was lifted after a backup. The cluster that was restored from it erased all 100 spans at its start, before any request could change the retention. The report had promised them.

**Cause.** A backup has the retention of its time, and nothing could set another before it took effect.

**Fix.** The report names the teams with spans that would expire, and `restore --without-retention` lifts all retentions in the restored state.

That is not the default. Nothing in the bucket shows that a retention was changed later, and a retention is also a promise to erase. Refusing until the operator chooses would stop nearly every restore of a team that has one.
So an operator who restores without reading the report still loses those spans, as a test in the simulation's `retention/open.rs` shows.

**Cost.** One more option.

**Test.** `a_restore_names_spans_that_it_would_expire_and_can_keep_them` in `faults/test_restore_damage.py`, which fails on 0.3.0.
