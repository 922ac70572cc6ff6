# Bug 459: the rescue of a large backlog crawled

**Found by** a model tester, on real processes.

**How it showed.** A node of 1 GiB held 1.8 GB of spans that had started up to an hour before they were sent, and had lost its bucket. `export --unsealed` wrote nothing in 90 s.

**Cause.** It read in order of start, so each page and chunk needed every tail. They did not fit in memory, and were built again each time.

**Fix** (`read/trace.rs`). While the bucket is lost or silent, or keeps refusing one of the node's writes, the export reads a few extents at a time, all in one snapshot. The script's export then took 35 s on a busy machine, and built 79 tails.

**Cost.** The spans then don't come in order of start. If some are sealed or move meanwhile, the reply breaks off, and the command asks again.

**Left.** With a working bucket it reads as before, since only that way can follow spans into segments. It is slow there until the backlog is sealed, and so on a node that has met none of the refusals.
A segment does not say which extent a span was in, so reading by extents across seals would export some spans twice.

**Test.** `test_a_backlog_without_a_bucket_…` in `faults/test_rescue.py` checks the order and that nothing is missing. Its first form gave all spans one text, and failed with the fix too, probably since they then fit one extent.
`faults/scripts/rescue_of_a_large_backlog_crawls.py` goes by time.
