# Bug 468: a loss saved requests that had got a 401 from a deleted team

**Found by** a model tester, on real processes.

**How it showed.** The deletion was lost with the ledger, and the refused later ends stood over flushed spans.

**Cause.** Only the 401 for a revoked key was logged.

**Fix** (`write/gateway.rs`). Both are.

**Test.** `test_a_401_from_a_deleted_team_…` in `faults/test_refused_stays_refused.py`.
