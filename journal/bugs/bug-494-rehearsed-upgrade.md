# Bug 494: an upgrade on a copy raised the original's format

**Found by** a model tester, on real processes.

**How it showed.** After a rehearsal on a copy of the bucket, a `restore` of that copy or one node that was started on it raised the original cluster for good.

**Cause.** A process took the format of any bucket with its cluster's id, and every message passed it on.

**Fix.** A node takes a deed's format only once it has seen that its bucket is the others' (`Bucket::take_format`), or when it founds the cluster. Calls from outside are in the oldest format, and their replies raise nothing. The bucket used to tell a node that had crashed just after a raise, so its Raft files do that now.

The tester also saw `upgrade --yes` exit with 0 right after `accept-loss`, and raise nothing. No node had reported its release yet. The command now waits for one.

**Cost.** A node with an empty folder learns the format a moment later.

**Test.** `faults/scripts/rehearsed_upgrade_raises_productions_format.py`.

**Left.** If most nodes, or a single one, are started on the copy, that is a move, and they take its format. And a node on a copy that was not raised takes the original's format, and raises the copy.
