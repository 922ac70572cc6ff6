# Bug 441: `restore` went on from an older checkpoint without a word

**Found by** a model tester, on real processes.

**How it showed.** A group's newest checkpoint had decayed, and an older one was back after a late put. `restore --yes` succeeded with 100 of 1,000 flushed spans and a revoked key, and the new cluster deleted the sound segment of the rest.

**Cause.** A corrupt checkpoint gave way to an older one, on the ground that nothing relies on it before the older ones are deleted. But those can come back.

**Fix.** The reader says whether it has passed one over (`bucket/charter.rs`). `restore` and `backup` name that as a loss, and go on only with `--without-damaged`. `backup` first waits for the nodes to mend it.

**Cost.** If the last leader died while its checkpoint arrived damaged, nothing was lost, and yet the restore needed that option. That is [bug 491](bug-491-restore-needs-an-option-after-a-damaged-upload.md).

**Test.** `an_older_checkpoint_does_not_pass_for_a_corrupt_one` in `faults/test_restore_damage.py`, which fails on 0.3.0.
A scenario in `damage.rs` required the silent fallback. It now requires the refusal unless the bucket shows that nothing has relied on the corrupt one.
