# Bug 151: `up` forgot its bucket once the node folders were empty

**Found by** a model tester, on real processes.

**How it showed.** After the loss of the node folders and a `restore`, a plain `up` served a new, empty cluster from its test store, and acknowledged imports there.

**Cause.** The fix of [bug 61](bug-61-slips-at-the-first-start.md) took a folder in which no node had a charter for one whose first start had failed, and dropped its `--store-url`.

**Fix** (`cli/up/mod.rs`). `founding.json` itself says that the cluster has never served. Without that mark the URL stays.

**Test.** `up_keeps_its_bucket_when_the_node_folders_are_lost` in `faults/test_starts.py`.
