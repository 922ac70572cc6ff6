# Bug 407: An update that was saved got a 503 when a node died

**Found by** a model tester, on real processes.

**How it showed.** In 12 kills of one node of three, 83 of 63,644 updates with an equal end got a 503 from a healthy node. All of them stood.

**Cause.** Such an update is acknowledged only once its extent has a receipt, which only that extent's writer can add. If the writer died after the commit, the gateway gave up.

**Fix** (`write/gateway.rs`). The gateway writes the request again, to another writer, and that copy gets the receipt of the first commit. It is never committed itself.
Whatever stops it is a 503, never a 401 or a 412, and no refusal is logged for the try that was committed.

**First attempt.** The copy was committed too. That [showed its spans to followers twice](bug-656-follower-gets-a-rewritten-request.md), and left the 503 if another request had updated one of them.

**Tests.** `an_update_whose_writer_dies_…` in the simulation, and `faults/scripts/saved_update_is_refused_as_a_node_dies.py`.
