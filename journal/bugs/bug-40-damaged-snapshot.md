# Bug 40: one damaged snapshot kept another node from recovering

**Found by** a model tester, on real processes.

**How it showed.** A byte was flipped in a running node's snapshots. A node with an empty disk was still not ready after 130 s.

**Cause.** Recovery copies from one donor, which served its file unchecked and had no reason to write another.

**Fix.** A node whose copy fails its checksum tells the donor (`Request::CheckSnapshot`). That checks its file, and writes it anew from memory. A donor that is
not running loads its files again, and then no longer claims the log. A leader's snapshot and `accept-loss`'s look take the same path.

**Cost.** The donor reads its snapshot once more after each failed copy.

**Test.** `raft::tests::recovery::a_damaged_snapshot_on_a_running_member_keeps_nobody_from_recovering`.
