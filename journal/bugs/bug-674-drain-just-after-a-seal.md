# Bug 674: A drain or new disks within 20 s of a seal lost its kept extent

**Found by** a model tester, on real processes. The fix of [bug 641](bug-641-kept-extent-beside-a-blocked-checkpoint.md) left it.

**How it showed.** A seal's segment was lost before its checkpoint. Its holders were drained, or got new disks in turn, within seconds. The spans were then nowhere, and `export --unsealed` failed as a whole.

**Cause.** Drains and starts waited only for the seals that a checkpoint had, or that had waited 20 s for one.

**Fix** (`ledger/rule.rs`). A drain also waits for each fresher seal of that node, until its segment has been seen beside a checkpoint, or its extent has been copied. It needs format 6.

**Cost.** A drain of a node with recent spans takes up to a checkpoint longer, which is about 5 s, or 20 s if none is stored.

**Left.** New disks on all holders within those 20 s. The same wait for every start would keep each restarted node from being ready for 20 s at the beginning of an outage of the bucket, and the roster does not tell a new disk from a restart. No such fix was built.
An export of a team with an extent that nobody holds still fails.

**Tests.** The two `…_just_after_its_seal` in the simulation's `losses/kept.rs`. The one with a drain fails without the fix, as does the tester's script. The one with new disks is expected to fail.
