# Bug 305: nodes on a copy of the bucket joined the original cluster

**Found by** a model tester, on real processes.

**How it showed.** Three staging nodes with the same secret and a plain copy of the bucket took two of production's three votes. After a restart of all, their copy counted as the bucket, and production's spans were sealed there.

**Cause.** The copy's record of voters led to production, and a node entered the roster before it had compared buckets.

**Fix.** A node that the roster does not list keeps that roster aside, and uses it only to find whom to show its token. Until it has passed, its heartbeats say that it was listed at version 0, which leaders ignore, those of 0.3.0 too.
Once it knows that it has a copy, it makes no other call (`bucket/border.rs`). `accept-loss` found production in the same way, so every node that answers it must now see a token.

**Test.** `newcomers_on_a_copy_get_no_place_and_no_spans`, in the simulation.

**Cost.** A newcomer joins a few requests to the store later, and not at all while it can't write to the bucket.

**Left.** The newcomer keeps this rule, so one that runs 0.3.0 still joins.
