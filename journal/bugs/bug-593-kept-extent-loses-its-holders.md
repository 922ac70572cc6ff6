# Bug 593: A kept extent did not outlast its holders

**Found by** a model tester, on real processes.

**How it showed.** A seal's segment was missing, so its [holders kept the extent](bug-489-seal-that-a-replica-lacks.md). Their disks were replaced in turn, each node ready before the next. The spans were then nowhere. Drains did the same.

**Cause.** An extent gets away from failed holders by its seal, and this one had had that.

**Fix** (`upkeep/kept.rs`). After any change of a member, the leader has the extent copied to as many nodes as a new one would get, and notes them in the ledger. Until then no arriving node is ready, and no holder's drain ends.
They don't wait if no node that answers has it. For a node that takes no copy they wait 30 s, or longer if only leaving nodes have one.

**Cost.** One command of format 6. While such a segment is missing, starts and drains take about a second longer.

**Tests.** The simulation's `losses/kept.rs`. Those with new disks and drains fail without the fix. The one whose extent is nowhere fails if nodes wait for it all the same.
