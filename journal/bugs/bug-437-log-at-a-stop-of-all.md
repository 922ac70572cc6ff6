# Bug 437: a clean stop of all nodes dropped the request log's last seconds

A model tester stopped three nodes 0.2 s apart. The log lacked a quarter of the searches and all the deletions.

**Cause.** The last node to stop has no majority, and the failure of its last save was ignored.

**Fix.** What is unsaved then goes to the file `unsaved-log` in the data folder, with keys redacted (`api/log/leftovers.rs`). The next run saves each entry in the team that the log went to at its time, under the same ids.
A node that has not heard of the log being on keeps its entries too, since it may be behind, but without their queries.

**Cost.** Such a stop takes one more write, and up to 0.5 s to ask for the time. Release 0.3.0 ignores the file.

**Test.** `test_the_request_log_keeps_what_the_last_node_to_stop_could_not_save` in `faults/test_left_behind.py`, which fails on 0.3.0.
