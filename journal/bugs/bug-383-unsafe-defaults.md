# Bug 383: three defaults gave more than was asked for

A model tester found it. A key made with `{}` deleted traces, a key for `"*"` read the request log, and setting one limit lifted the other.

**Cause.** Each was a documented default.

**Fix.** `scope` is required. An absent limit stays: the node reads the limits at the revision that its command names, so two changes that race both stand.
`"*"` leaves out every team that the log has ever gone to, since turning the log off erases no query.

**Cost.** A request of a key for `"*"` makes one more query of the ledger. A team that was the log's by mistake must be listed by name from then on. Until format 6, only the log's last 16 changes are remembered.

**Test.** `a_new_key_needs_a_scope`, `a_limit_that_is_not_named_stays` and `a_key_for_all_teams_reads_none_that_the_log_has_gone_to` in `contract/request_log.rs`, and `faults/test_access.py`.
