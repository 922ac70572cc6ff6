# Bug 501: with one of three nodes down, seals into a replica counted

**Found by** a model tester, on real processes.

**How it showed.** The store's name led one of the two running nodes to a replica for 15 s. Back on the bucket, acknowledged spans were gone.

**Cause.** The two tied, and whichever compared first stood aside. If that was the one with the true bucket, it was then the single sick node beside which a writer goes by its own word ([bug 303](bug-303-sealing-into-a-replica.md)).

**Fix.** In a tie a node stands aside only if most voters are against it (`members/same_bucket.rs`). And a writer no longer goes by its own word if the sick node has missed the upload or its token (`members/second_look.rs`). Having both stand aside would have stopped acknowledgements.

**Cost.** While the only two nodes that run have different copies, nothing is sealed or checkpointed. Both stay ready, and log the cause.

**Test.** `no_seal_into_a_replica_counts_while_a_third_node_is_down`, in the simulation.

**Left.** A writer still goes by its own word beside a single node that reaches no bucket at all.
