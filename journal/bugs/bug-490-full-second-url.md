# Bug 490: a full second URL stopped checkpoints, erasure and `accept-loss`

**Found by** a model tester, on the fix of bug 307. No release has it.

**How it showed.** While the second URL refused writes, a new leader erased nothing, and `accept-loss` failed.

**Cause.** `reached`, `roll-call` and `last-epoch` had to be written at every endpoint.

**Fix.** An endpoint other than the first that fails such a write but answers a read is passed over, with a warning (`endpoints::offer`).

**Test.** `faults/test_copies.py`.

**Cost.** At a URL that takes no writes, only the `reached` records that it already has guard against a mixed list. A record that was passed over is not tried again.
