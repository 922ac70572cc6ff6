# Bug 640: `accept-loss` from a checkpoint destroyed a kept extent

**Found by** a model tester, on real processes.

**How it showed.** A seal's segment was missing, so its [holders kept the extent](bug-489-seal-that-a-replica-lacks.md). Then all voters were lost. `accept-loss` gave up nothing and listed nothing, and within 15 s the holders had erased the only copies.

**Cause.** Only the ledger's log knew which seals wait for their segments. A group that went on from its checkpoint took all of them for done.

**Fix** (`ledger/unsecured.rs`). A checkpoint has those seals, and the fresh ones that nobody has looked for yet. The leap takes on each whose extent a remaining node holds, and the next checkpoint's look decides as usual. A restore has no holders, and takes on none.

**Turned down.** Copying such an extent to the lost and found. Without its marks and sequence numbers, replaced versions would be listed or come back.

**Cost.** A field of format 6. A checkpoint grows by the last seconds' sealed extents and their marks.

**Tests.** The two `…_the_loss_of_every_voter` in the simulation's `losses/kept.rs`. One fails without the fix, and the other if such a seal is never let go.
