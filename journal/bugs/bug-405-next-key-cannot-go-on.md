# Bug 405: The next key for `"*"` could not go on from the last one's snapshot

A model tester found it. Once a team had been made or deleted, `after` got a 400 for good.

**Cause.** Another key had to cover the very same teams as the token.

**Fix.** Any key takes a token that has all the teams that it searches. A token also says whether its key was for all teams, and any such key then takes the teams that it lacks for later ones (`read/across/snapshots.rs`). Release 0.3.0 ignores that last byte.

**What is left.** A token from 0.3.0 lacks the byte, so another key can't use it once a team has been made.

**Test.** `the_next_key_goes_on_from_a_snapshot_though_teams_have_come_and_gone` in `tidewrack/tests/contract/instants/pieces.rs`.
