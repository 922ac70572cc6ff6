# Bug 641: Drains and new disks lost a kept extent while no checkpoint was stored

**Found by** a model tester, on real processes.

**How it showed.** A seal's segment was missing, and the team had also had a merge. The holders were drained or got new disks in turn, and the spans were then nowhere.

**Cause.** The fix of [bug 593](bug-593-kept-extent-loses-its-holders.md) followed only the seals that a checkpoint has. Here the group [stored none](bug-642-missing-seal-stops-the-checkpoints.md), as it must not while a merge is missing.

**Fix** (`ledger/unsecured.rs`). A seal that no checkpoint has had for 20 s is copied to its holders' successors too.

**Cost.** A field of format 6. In an outage of the bucket, starts and drains wait for the copies of the last seals before it.

**Test.** `a_kept_extent_beside_a_merge_…` in the simulation's `losses/kept.rs`, which fails without the fix.
