# Bug 26: a node was ready on snapshots that it had never synced

**Found by** a model tester, in a random run on real processes and loop devices.

**How it showed.** Two of three folders were put back with `cp -a`, and their nodes became ready. A power cut within 30 s left every snapshot empty, and the
cluster waited for `accept-loss`.

**Cause.** A start synced the journal and wrote the Raft logs anew, but only read the snapshots, the pointers of removed groups and the small files at the top.

**Fix.** Those are synced as they are read (`read_durable`, and `node/folder.rs` for the top). A Raft file whose sync fails is written anew.

**Cost.** One sync for each such file at a start.

**Test.** `losses::folders::a_folder_that_was_just_copied_back_outlasts_a_power_cut`, in the simulation. It failed before the fix.

It once failed for another reason: its power cut fell between a write to the disk's `probe` and that write's sync, as in 2 of 800 timings. That file holds no data, so the test leaves it out.
