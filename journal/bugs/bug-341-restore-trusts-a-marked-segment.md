# Bug 341: `restore` passed a segment that the cluster knew to be corrupt

**Found by** a model tester, on real processes.

**How it showed.** A refused `restore --yes` had read a segment, which then decayed. `flush` reported it, but for two days `restore` did not, and the new cluster could not read a trace.

**Cause.** `restore` trusted its earlier checks even where the checkpoint marks an object as damaged.

**Fix.** It always reads those through, also with `--quick` (`bucket/restore/reading.rs`). Decay that no node has noticed within two days of a check still passes; the report counts those objects as not read again.

**Cost.** None.

**Test.** `a_segment_that_is_known_to_be_corrupt_is_read_again` in `faults/test_restore_damage.py`, which fails on 0.3.0.
