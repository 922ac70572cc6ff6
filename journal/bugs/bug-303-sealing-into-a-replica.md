# Bug 303: a running node sealed into a replica of the bucket

**Found by** a model tester, on real processes.

**How it showed.** For 25 s the store's name led one node of three to an up-to-date replica. It stayed ready. Afterwards 3 to 6 of 12 teams got "object is gone" for acknowledged spans.

**Cause.** Buckets were compared only at a start. A swap trusted the worker's upload, and holders then dropped their journals.

**Fix.** Before a swap, up to four other nodes look for the job's segments, leaves and lost and found (`members/second_look.rs`). One must find them, and none may miss them. Checkpoints get the same look.
A miss makes both sides compare tokens at once, and the smaller side stands aside. Nodes of 0.3.0 lack that call, so they are asked for a token, which is weaker if the name changes back and forth.

The report proposed a look before journals are dropped. That is too late: the ledger would list the missing segment, and searches would fail.

**Test.** `nothing_is_given_up_for_what_one_node_has_stored_in_a_replica`, in the simulation.

**Cost.** Up to four HEAD requests for each segment and checkpoint, beside the warming of caches. If one node reaches the bucket and several don't, nothing is sealed: that looks just like a failover which only that node has seen.

**Left.** If most nodes, or a single one, are led to the replica, the cluster moves there. Nothing was built for that: the nodes get the same answers as in an intended failover, where they must go on sealing. Holders could outlast a return only by never dropping an extent.
A node also goes by its own word beside a single sick one. Without that, a flush failed with one node down and another without the bucket, which had worked.

**What is left** shows in the test that is expected to fail in the simulation's `restores/copies/replicas.rs`.
