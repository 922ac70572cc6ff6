# Bug 406: a node without a vote stayed ready for 20 s without the bucket

**Found by** a model tester, on real processes.

**How it showed.** On seven nodes, one that did not vote in the root group lost its way to the bucket. It passed `/readyz` for 15 to 20 s, where the manual says 4.

**Cause.** Such a node pinged the bucket once in 20 s, to save requests.

**Fix.** It pings each endpoint every 2 s, for as long as it has answered a client or a probe of `/readyz` in the last 12 s (`members/health.rs`).

**First plan.** To ping that often always. Fifty idle nodes would read nearly twice as much, and a thousand five times as much, for an answer that nobody asks for.

**Cost.** Half a read a second for each such node and endpoint. Behind a load balancer that is every node.

**Left.** The first probe of a node that has had no client and no probe for 12 s gets what the node last knew, which may be 20 s old.

**Test.** `while_it_has_clients_or_is_probed_…` in the simulation's `restores/relieved.rs`.

`its_first_probe_after_a_quiet_time_…` shows what is left, and is expected to fail.
