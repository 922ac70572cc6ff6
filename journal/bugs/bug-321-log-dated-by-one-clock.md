# Bug 321: The request log dropped all that a node with a slow clock served

**Found by** a model tester, on real processes.

**How it showed.** The log's team kept 5 minutes, and one node was 10 minutes behind. None of its requests was in the log.

**Cause.** Entries were dated by the node's own clock, and rejected as expired. The count of those was thrown away.

**Fix** (`tidewrack/src/api/log/`). An entry has only instants of the monotonic clock. The writer dates it by the [agreed time](bug-316-notes-dated-by-one-clock.md), as it does the hourly usage. A change of the setting is dated so too.
A node warns of entries that have expired before they are saved.

**Cost.** That of the agreed time, and none while the log has never been on.

**Tests.** `test_the_request_log_is_dated_by_most_clocks` in `faults/test_clocks.py`.
