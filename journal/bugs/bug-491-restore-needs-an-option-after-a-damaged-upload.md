# Bug 491: A restore needed `--without-damaged` though nothing was lost

**Found by** seed 2485, one of 500 new seeds of the simulation at commit `67f5e32d`. It was not tried on real processes.

**How it showed.** The store damaged uploads, and the bucket was copied just as a checkpoint had arrived damaged. `restore` refused it, though the checkpoint before had all that was flushed.

**Cause.** It was the cost of the fix of [bug 441](bug-441-restore-passes-a-corrupt-checkpoint.md). Nothing in the bucket said whether a flush had relied on a checkpoint.

**Fix** (`bucket/charter.rs`). Once a leader has seen its checkpoint whole, and before anything relies on that, it writes the empty record `relied/{group}/{number}`. A corrupt checkpoint is passed over in silence only if the group has such a record, and none is later than the checkpoint that is taken.
So a missing record gives a refusal, and one that lands late changes nothing. The put runs beside the looks that follow a checkpoint anyway, so a flush takes no round trip more.

**Turned down.** The objects' dates, which a plain copy of a bucket changes. One record that is written over, or one that marks an upload as unconfirmed: a late put of either would bring bug 441 back.

**Cost.** A put and a deletion for each checkpoint, in format 6.

**Left.** Before the raise there are no records, since a leader of 0.3.0 would rely on a checkpoint without one. The option is still needed then, and until a group's first record.

**Tests.** `test_a_checkpoint_that_arrived_damaged_…` in `faults/test_restore_damage.py`. In the simulation, `a_restore_notices_a_lost_checkpoint_…` and `no_late_write_makes_an_older_checkpoint_pass_…` in `damage.rs`. The random runs now restore such a bucket without the option.
`faults/scripts/damaged_upload_stops_a_restore_in_format_5.py` shows the gap before the raise, and is expected to fail.
