# Bug 560: the nodes' looks keep a tiny store throttled

The first test for [bug 420](bug-420-trouble-outlasts-its-cause.md) found it, in the simulation. **It is open.**

Twenty nodes have a store that takes 20 reads a second, twice what they need. After an outage of 8 s it refuses 85% of reads, and that had not ended 30 s later.

**Cause.** A node that is not relieved needs two reads a second for its rounds, and retries them. The leader's are refused like the others', so none of its rounds is recent enough to relieve anyone.
It takes a store that serves about one read a second for each node, or fewer. S3 serves 5,500 for a prefix.

**Not tried.** Nodes without a vote could look less often while the store throttles. But an outage is bridged on the ground that a node has tried in vain, so that needs a new argument for why a replaced cluster stops.

**Test.** `the_nodes_own_looks_do_not_keep_a_tiny_store_throttling_after_an_outage` in the simulation's `sickness.rs` is expected to fail.
