# Bug 338: after a clean stop and a move of the bucket, an old folder passes for current

**Found by** a model tester, on real processes.

**How it shows.** The bucket is copied during a clean stop, and two nodes run on the copy. One is rolled back to a snapshot and its old URL, and starts with the third. They serve without what was acknowledged on the copy.

**Cause.** The token of a clean stop can be spent once in each copy of the bucket.

**Open.** Both folders and the bucket are byte for byte those of an honest start, so nothing there can tell. Only waiting for every voter would, and that gives up starting with a majority. The node with the current folder could refuse to give up
commits that its leader lacks. That has not been tried.

**Test.** `faults/scripts/old_folder_passes_for_current_after_a_clean_stop.py` is expected to fail.
