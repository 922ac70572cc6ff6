# Bug 236: Behind a load balancer, an abandoned `team delete` or `team retention` is carried out later

**Found by** a model tester, on real processes.

**How it showed.** HAProxy 2.6 in `mode http` stood before three nodes, and the one that had the request was paused. After `team delete`, `team create` and 100 acknowledged spans, it woke and deleted the new team: 5 of 5 runs. A retention of `1h` likewise overrode a later `forever`, 5 of 5. Without the pause it was 0 of 6, and without the proxy 0 of 9.

**Cause.** `ask` in `cli/client.rs` tries elsewhere while the first try is alive, and the proxy does not pass on the close. `cli/admin.rs` sends only the name, and `api/admin.rs` looks up the team and its revision when it gets to the request. `drain` and `accept-loss --yes` look exposed too.

**Open.** No fix was tried yet, and it has no test. A sketch: let the request name the team's number and revision.
