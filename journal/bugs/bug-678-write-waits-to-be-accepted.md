# Bug 678: A write that waited to be accepted undid a later version

**Found by** a model tester, on real processes.

**How it showed.** A node may have 1,024 open files, and as many searches wait on it. Writes to it are given up behind a proxy. Seconds later they undo ten of ten later versions.

**Cause.** The kernel had the whole requests, but the node could not accept their connections. It dated them from when it read them.

**Fix** (`api/server`). A listener notes when accepting first failed, until it finds its queue empty again. The requests in the first 2 s of a connection that it accepts meanwhile count from then.

**Cost.** Those requests may be taken for older than they are, and get a 503 if they would replace a version from the meantime.

**Test.** `faults/scripts/write_that_waits_to_be_accepted_undoes_a_later_one.py`.
