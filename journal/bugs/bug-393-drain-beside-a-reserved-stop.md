# Bug 393: a drain was let through beside a reserved stop, and all writes failed

**Found by** a model tester, on real processes.

**How it showed.** Six nodes in three zones, one of them long dead. A zone got a yes, a node of another was drained, and the zone stopped. Every write got a 503. The other order did the same.

**Cause.** The two commands had different tests, and neither counted who was left. `may-stop` passed over a dead node that had no copies, and the drain compared only the rules, which count that node. New extents may not use a draining node, so two of their five holders ran.

**Fix.** Both use `can_spare` (`members/stops.rs`), a drain on the roster that it would bring. That now also requires the nodes that serve, are up and are not out to make a majority of a new extent's holders, as far apart as the rule wants them.

**Cost.** A drain beside a reserved stop asks every member whether it is ready. A zone may not stop while another is dead, even if no copy is left there.

**Test.** `a_drain_and_a_stop_that_would_together_end_writes_…` in the simulation's `placement/stops.rs`, in both orders.
