# Bug 387: a revoked key used up its team's limit

A model tester found it. It sent 9,000 searches with a wrong cursor and never got a 401. The team's own searches got 429s.

**Cause.** A node forgot a key only when a request reached the ledger, and charged before that. A write was charged in full before its commit was refused.

**Fix.** The ledger confirms a key before its team is charged. After any refused or abandoned request the key is looked up in the background, at most twice a second, so it soon loses its team's turns too (`views/keys.rs`).
Letting known keys age out was the other way. Under overload it would have sent good keys to the queue of those who have none.

**Cost.** One more query of the ledger for each request of a team that has a limit.

**Test.** `a_revoked_key_uses_none_of_its_teams_limit` in the simulation's `administration/access.rs`, and `a_revoked_key_is_found_out_though_its_requests_are_wrong` in `contract/request_log.rs`.
