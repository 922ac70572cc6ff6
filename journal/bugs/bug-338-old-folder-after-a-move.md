# Bug 338: after a clean stop and a move of the bucket, an old folder passed for current

**Found by** a model tester, on real processes.

**How it showed.** The bucket is copied during a clean stop, and two nodes run on the copy. One is rolled back to a snapshot and its old URL, and starts with the third. They serve without what was acknowledged on the copy,
and the node with the current folder gives that up when it returns.

**Cause.** The token of a clean stop can be spent once in each copy of the bucket.

**Fix** (`ledger_client/clean_stop/copies.rs`). The second start is byte for byte an honest one, unless the first has left a trace in the old bucket. So a stop notes its URL in the data folder, and a start on another URL spends its token at both.

That does not help if one URL leads to a copy and back. So a node also notes the token that it has spent as soon as one of its groups recovers, until it has seen every voter running. If its bucket has such a stop and not its own start, it refuses to start, and keeps its log and journal for the operator.
Both notes are small files that 0.3.0 ignores, so they need no format.

**Turned down.** The first form let a token count only at its own URL. But a cluster with a dead voter could then neither move its bucket nor rename its endpoint.
Noting a token as it is spent locked out a node that had only been started on the old URL by mistake.
Comparing logs in Raft's recovery: a member does not store how far its log is committed, two histories can have the same terms and indexes, and a log that has been compacted can't be compared at all.

**Cost.** A stop and a start each write one more small file. After a move, a start that lacks a voter waits up to 5 s for the former bucket.

**Left, and why.** The second majority still serves without the first one's spans if the bucket goes back under the same URL, or if the former one was not written to: it did not answer, the stop was 0.3.0's, or it is on another service, to which the node shows no keys.
Its two folders, its bucket and its settings are then exactly those of an honest start, so any rule that lets a majority start lets both. The node that keeps its commits needs the bucket within 3 s of its start to notice, and must have lived for some 20 ms after it recovered.

**Tests.** `faults/test_moved_bucket.py`, whose last test is expected to fail, `scenarios::losses::old_disks::copies` in the simulation, and `faults/scripts/old_folder_passes_for_current_after_a_clean_stop.py`.
