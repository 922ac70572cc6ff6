# Bug 536: The request log redacted teams' names that look like secrets

**Found by** a model tester, on real processes, who tried to break this round's fixes.

**How it showed.** A team that was named by a SHA-256 was `[redacted]` in the entries of keys across teams and of administrative calls. So was a timestamp beside a UUID in a query.

**Cause.** The fix of bug 380 took every long run of hex digits for a secret, also in names that the ledger had confirmed.

**Fix.** A request that succeeded has confirmed the names and ids in its path and its action. For a refused one the writer asks the ledger which of the long names are teams (`api/log/names.rs`).
What has a key's prefix, or is the admin token, is redacted even then. A UUID is no piece of a secret.

**What is left.** The name is still redacted inside a query, in the node's audit line of a refused change, and in a refused request whose team is gone before its node has learnt the name.

**Cost.** One query of the ledger for a round of entries that has a refused request with an unknown name of over 40 bytes.

**Test.** `the_log_keeps_the_names_of_teams_that_look_like_secrets_and_no_secret_that_is_given_as_one` in `contract/request_log.rs`.

`the_log_keeps_a_query_for_the_name_…` shows what is left, and is expected to fail.
