# Bug 540: The request log kept some keys that were split in two, and a node's log one that was sent as a team's name

**Found by** a model tester, on real processes, who tried to break this round's fixes.

**Cause.** `api/log/secrets.rs` passed over words of 32 digits, and over rows that were too long with their neighbours. `api/audit.rs` did not clean the cause of a refusal, and did not know the admin token.

**Fix.** Any hex words in a row that have just 48 digits together are redacted, whatever stands beside them. Audit lines are cleaned whole, of the admin token too.

**Not chosen.** Checking each candidate against the keys' hashes would need the team's number, which the hash covers, and every team's keys on every node.

**Cost.** A trace's id and a span's with only punctuation between them look like a key in two pieces, and are redacted in a query. So are three spans' ids.

**Test.** `the_log_has_no_key_in_two_pieces` in `contract/request_log.rs`, `test_no_audit_line_has_a_secret_that_is_given_as_a_name` in `faults/test_access.py`.
