# Bug 489: holders drop a seal that the replica lacks (open)

**Found by** a model tester. Release 0.3.0 has it too.

**How it shows.** Between a seal and its checkpoint, the store fails over for all nodes to a replica that lacks the segment. The holders drop their copies, so the spans are only in the store that failed.

**Cause.** A leader looks only for the successors of objects that have left. A seal replaces no object.

**Considered, not built.** The leader could hold back `Secured` while a new segment is missing. The journals would stay, but nothing seals them again, and the group's other journals and deletions would wait too. A fix must undo that one seal.

**Test.** `faults/test_copies.py`, marked as an open bug.
