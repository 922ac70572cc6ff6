# Bug 389: the log dropped a cut-off node's reads, and a deleted team's name

A model tester found it. A node that was cut off for 10 s logged 0 or 1 of 6 reads. Reads just before a team's deletion had no team.

**Cause.** The writer took a failed fetch of the setting for an answer, and went by its old copy. It looked names up only when it saved.

**Fix.** Entries wait until a fetch that began after them has succeeded. A node learns a team's name with its first key, and each entry carries it.

**Cost.** The log waits while the first ledger group is down. A team's first request on a node may take one more query.

**Test.** `faults/test_access.py`, and `a_flood_of_long_refusals_is_summed_up_and_a_deleted_team_keeps_its_name` in `contract/request_log.rs`.
