# Bug 560: the nodes' looks kept a tiny store throttled

The first test for [bug 420](bug-420-trouble-outlasts-its-cause.md) found it, in the simulation.

Twenty nodes have a store that takes 20 reads a second, twice what they need. After an outage of 8 s it refuses 85% of reads, and that had not ended 30 s later.

**Cause.** A node that is not relieved needs two reads a second for its rounds, and retries them. The leader's are refused like the others', so none of its rounds is recent enough to relieve anyone.
It takes a store that serves about one read a second for each node, or fewer. S3 serves 5,500 for a prefix.

**Fix.** A node that is asked for relief and has no recent round hurries the next (`bucket/guard/lease.rs`). It asks again for a refused record after 32 ms in place of up to a second, as long as the store has served it anything within 3 s.
One round that gets through stops the others' looks, and so makes room for the next.

Having nodes without a vote look less often was dropped on paper. An outage is bridged on the ground that a node has tried in vain, so that needs a new argument for why a replaced cluster stops.

**Cost.** While such a store throttles, the leader and its deputies each make up to about 150 more requests a second. A full outage gets none of those after 3 s.

**Left.** It is not quick. In the slowest of 24 runs the store was full for 22 s after the outage. It was not run on real processes.

**Tests.** `the_nodes_own_looks_do_not_keep_a_tiny_store_throttling_after_an_outage` in the simulation's `sickness.rs`, and `only_records_are_hurried_and_not_in_an_outage` in `store/retry.rs`.
The first used to require fewer refused reads than served ones. Without any outage 21 of 24 runs missed that, since all nodes' pings come together and this store takes three at once. It now requires that the store has a tenth of its room left.
