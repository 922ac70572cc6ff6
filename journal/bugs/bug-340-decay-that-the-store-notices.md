# Bug 340: decay that the store notices passed for an outage

**Found by** a model tester, on real processes.

**How it showed.** MinIO ends the connection instead of sending decayed bytes. `restore` and `backup` failed without naming the object, and no option got past it.

**Cause.** Only bytes that arrived and failed their checksum were damage.

**Fix.** A read that has failed for its 30 s is narrowed to one byte. If that fails 16 times more while a neighbour is read in between, the object is corrupt, whatever the answer was (`engine/src/store/unreadable.rs`). The process remembers the byte until a read of it passes. A search's read that fails six times has its object looked at.

The neighbour is another object of `data/`, so a policy that denies them all is still an outage. A record counts as damaged only if its replies break off, since a damaged one may be replaced.

**Cost.** An outage adds up to 4 s to a read that is given up. An object that alone fails for over 30 s is reported even if it comes back later.

**Test.** `crates/engine/tests/engine/unreadable.rs`, and `faults/scripts/backup_and_restore_stop_at_decay_that_the_store_notices.py`. It was not run on MinIO itself.

**Left.** A node does not look at an object that is refused with `SlowDown`. The commands do. If the first 32 objects are all unreadable, it is taken for an outage.
