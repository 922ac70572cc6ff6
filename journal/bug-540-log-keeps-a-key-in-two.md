# Bug 540: The request log keeps some keys that are split in two, and a node's log one that is sent as a team's name (open)

**Found by** a model tester, on real processes, who tried to break this round's fixes.

**Cause,** by reading. `api/log/secrets.rs` passes over words that look like ids, and `api/audit.rs` does not clean the cause of a refusal.

**Open.** No fix has been tried.

**Test.** `faults/scripts/log_keeps_a_key_in_two_pieces.py`, which is expected to fail, and says how it shows.
