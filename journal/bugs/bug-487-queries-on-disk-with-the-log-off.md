# Bug 487: a stop wrote queries to the data folder with the request log off

A model tester found it. The log had been on once. After a stop of all nodes, the last one's folder had a later query's text. No release had the bug.

**Cause.** The fix of bug 437 kept queries if the log had ever been on.

**Fix.** A query is kept only if the log was on at its time, by the rule that also picks its team at the next start.

**Cost.** A node that had not heard that the log is on again saves those last entries without their queries.

**Test.** `test_a_stop_leaves_no_query_on_the_disk_once_the_log_is_off` in `faults/test_left_behind.py`.
