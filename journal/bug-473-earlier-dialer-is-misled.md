# Bug 473: A node of 0.3.0 still takes an upgraded one for two

**Found by** a model tester, who tried to break the fix of [bug 301](bug-301-one-process-two-voters.md).

**How it shows.** Of five nodes, one of 0.3.0 and an upgraded one run, and a dead node's address leads to the upgraded one. The two answer searches.

**Cause.** A dialer of 0.3.0 neither says whom it means nor checks whom it has reached.

**Not changed.** Its handshake gives the listener nothing to compare. It ends once every node is upgraded, which the changelog says. No test in CI shows it.
