# Bug 339: `restore` took the bucket from running nodes of 0.2.0

**Found by** a model tester, on real processes.

**How it showed.** The nodes had lost their way to the bucket. The restore succeeded, and both clusters acknowledged spans.

**Cause.** Any failed call counted as an absent node, also one that was greeted in another protocol.

**Fix.** Such a greeting refuses the restore (`bucket/guard/old_nodes.rs`).

**Cost.** A plain copy of a bucket can't be restored while its cluster runs 0.2.0 within reach. A backup can.

**Test.** `faults/scripts/restore_passes_running_nodes_of_release_0_2.py`.

**Left.** Nodes with another secret still pass for absent, since the address may be another cluster's by now.
