# Bug 507: one dead connection failed writes for 10 s

A model tester found it, by dropping the packets of one connection between two nodes, as a firewall does that has forgotten it.

**Cause.** The peer answered on its other connections, so the dead one was kept for 10 s, which is twice a request's time. On two of the three lanes the count also began anew whenever all callers had given up.

**Fix.** A connection that owes a reply is pinged after 200 ms at most, is watched until it answers, and is closed after 2 s (`mesh/src/net/peer.rs`). A node that is short of CPU allows it longer, as it does a peer.

**Cost.** A connection that loses one packet four times in a row is replaced, and its calls are made again or go elsewhere.

**Tests.** `a_dead_connection_is_replaced_soon_though_its_callers_give_up_early` in the mesh's `tcp.rs`.
