# Bug 39: A node whose disk was too full for its journal stayed ready

**Found by** a model tester, on real processes. The node confirmed no write, yet `/readyz` was 200 and it logged nothing. So stopping another node, with all three ready, stopped every write.

**Cause.** The test of the disk asked only whether a write of spans was stuck. The same gap hid a disk that fails its writes, and one that hangs while no spans
arrive. No test tried a write to the bucket either, so keys that may only read went unnoticed.

**Fix** (`cluster/src/members/health.rs`).

- A new test fails once the journal has under a sixteenth of the ledger's reserve left to grow by. A node that fails it is unready, and is passed over as a writer and a holder. It still seals,
  which is how it gets room again.
- For the other tests, one peer that passes makes a node sick. That would be wrong here: a long outage of the bucket fills nearly all disks, and one new node would be left with every
  search. So half of the peers that answer must have room, with a margin, and only those that hold logs are asked.
- Each node appends a byte to a file of its own every second (`health/probe.rs`). The first version forgot a slow write once it had ended, so a disk that took 4 s for each was sick only now and then.
- Once the bucket has forbidden a real write, the node and its peers try one with an `If-Match` that can't hold. That shows the permission and stores nothing.

**Left.** One bad link between two nodes still makes neither sick. Nothing says which end is at fault, and both serve: proposals are relayed, and searches hedge.
Keys that may only read are noticed at the node's first seal, merge or checkpoint, and not before.

**Cost.** One small synced write a second on each node. A sick node is now also the last choice as a holder. Nodes' calls for a witness have changed, within this release's new protocol.

**Tests.** In the simulation: `a_full_disk_makes_a_node_unready_unless_most_of_its_peers_share_that`, `a_disk_that_hangs_or_fails_is_noticed_without_spans_unless_all_do` and
`a_node_whose_keys_may_only_read_stands_aside`.
