# Bug 407: An update that was saved got a 503 when a node died

**Found by** a model tester, on real processes.

**How it showed.** In 12 kills of one node of three, 83 of 63,644 updates with an equal end got a 503 from a healthy node. All of them stood.

**Cause.** Such an update is acknowledged only once its extent has a receipt, which only that extent's writer can add. If the writer died after the commit, the gateway gave up.

**It is open.** Two fixes were built, and each caused a worse bug.

1. The gateway wrote and committed the request again at another writer. That [showed its spans to followers twice](bug-656-follower-gets-a-rewritten-request.md).
2. It wrote a second copy only to carry the first commit's receipt. The scripts of both bugs passed, but `test_an_acknowledged_request_survives_though_only_fill_ins_had_its_receipt` failed in three runs of four.
   That copy and its receipt went to fill-ins, and after their loss the acknowledged update was only listed. Probably the ledger does not move an extent in which nothing is committed.

So it gets the 503 again, as in 0.3.0. A sound fix needs a ledger command that lists the second copy without giving it a sequence number. That was not built.

**Tests.** `an_update_whose_writer_dies_before_its_receipt_is_acknowledged` in the simulation, and `faults/scripts/saved_update_is_refused_as_a_node_dies.py`, are expected to fail.
