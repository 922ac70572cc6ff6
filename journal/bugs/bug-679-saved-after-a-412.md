# Bug 679: A request that had got a 412 was saved afterwards

**Found by** a model tester, on real processes.

**How it showed.** The link from a node to the leader drops its packets for a second. Of 32 requests that got a 412 meanwhile, one to three were saved once it was back.

**Cause.** The proposal went to the leader twice: directly, and round the broken link. The second copy was overtaken. The ledger does not remember that, so the first was saved once the rival had a later end.
The 503 that says "nothing was saved" had the same gap.

**Fix** (`write/gateway.rs`). A proposal now tells whether it was sent more than once. If so, the gateway closes one of the request's extents before it refuses, since no commit is saved in a closed one.
It then proposes again, which shows whether a copy came first. This works beside nodes of 0.3.0.

**Turned down.** The ledger could remember refusals. That needs format 6, and it would forget them before a stuck packet must have gone.

**Failed attempt.** At first the request was then written again, as after any closed extent. A tester cut two links, so that every proposal needed a second relay, and requests went round in that way until their deadline.

**Cost.** Two more proposals before such a 412, and an extent that is sealed early. Other requests that were on their way into it are written again.

**Tests.** `a_request_that_was_refused_for_its_revision_…` and `a_request_gets_its_412_…` in the simulation's `resends/updates.rs`.
