# Bug 194: After a power cut, `accept-loss` took ledger nodes for lost holders

**Found by** a model tester, on real processes.

**How it showed.** All nodes lost power, and the three with only the ledger's role never came back. Every holder was whole, yet the report said "So many holders are lost". A version that had timed out undid a later exact resend.

**Cause.** Only the root group kept the roster on disk. Without it, each silent voter was a possible holder, so [receipts](bug-149-timed-out-version-after-a-loss.md) were not trusted. A lost holder that no listed extent named was not counted at all.

**Fix** (`members/memory.rs`, `node/rescue/look.rs`). Each node keeps its last roster in its folder. Holders are judged by the newest roster that any answering node has, which also helps if the root group's remaining log is old.

**Cost.** One small file, written within a second of each change of the roster.

**Tests.** `a_power_cut_takes_no_ledger_node_for_a_holder_…` in the simulation's `losses/versions.rs`, and the power cut of `a_version_that_waited_on_a_paused_gateway_…` in `faults/test_accept_loss.py`.
