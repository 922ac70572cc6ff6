# Bug 338: after a clean stop and a move of the bucket, an old folder passed for current

**Found by** a model tester, on real processes.

**How it showed.** The bucket is copied during a clean stop, and two nodes run on the copy. One is rolled back to a snapshot and its old URL, and starts with the third. They serve without what was acknowledged on the copy,
and the node with the current folder gives that up when it returns.

**Cause.** The token of a clean stop can be spent once in each copy of the bucket.

**Fix** (`ledger_client/clean_stop/copies.rs`). The second start is byte for byte an honest one, so the first must be refused: a token counts only at the URL where it was left. On a new URL all voters start together, as the manual always said, and that voids their tokens.

If one URL leads to a copy and back, that does not help. So a node notes each token that it spends, until it has seen every voter running. If its bucket has such a stop and not its own start, it refuses to start, and keeps its log and journal for the operator.
Both are small files that 0.3.0 ignores, so they need no format.

**Turned down.** Comparing logs in Raft's recovery. A member does not store how far its log is committed, two histories can have the same terms and indexes, and a log that has been compacted can't be compared at all.
Spending the token at the former URL too would have a node write to a store that it is no longer given.

**Cost.** The first start after a change of the first `--store-url` needs every voter, as after a power cut. A stop and a start each write one more small file.

**Left, and why.** If the bucket goes back under the same URL together with one folder, the second majority still serves without the first one's spans. Its two folders, its bucket and its settings are exactly those of an honest start,
and the first majority's were too. So any rule that lets a majority start lets both. The guard also needs the bucket within 3 s of the start, and a token of 0.3.0 has no URL.

**Tests.** `faults/test_moved_bucket.py`, whose second test is expected to fail, and `scenarios::losses::old_disks::copies` in the simulation. The tester's script required a majority to start on the moved bucket, so the first test replaces it.
