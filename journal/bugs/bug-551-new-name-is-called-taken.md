# Bug 551: Making a team got a false 409, and left it without a key

**Found by** a model tester, on real processes.

**How it showed.** Beside searches across teams with `TRACE(...)`, about one new name in fifteen was "taken", also for each repeat with its `Idempotency-Key`.

**Cause.** A team is made in two commands, and the ledger takes a first key only from a team that has never changed. Such a search holds the snapshot of each team, which is a change. The fix of bug 381 had widened the gap between the commands by two queries.

**Fix.** If the first key is refused, and the team has never had a key or a span, the request claims it and adds the key (`claim_if_unused` in `node/admin.rs`). The claim is a revocation of a hash that is no key's, on the condition that it is the first.
So one of several rivals wins, and no command changes, which lets it work beside 0.3.0.

**What is left.** A request without an `Idempotency-Key` that breaks off between its claim and its key leaves a team that needs `POST /teams/{team}/keys`, as one does whose reply is lost.

**Cost.** Up to four more round trips before a true 409.

**Test.** `a_team_that_changes_before_its_first_key_goes_to_just_one_of_its_makers` in the simulation's `administration/access.rs`.
