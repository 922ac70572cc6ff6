# Bug 388: a revoked key filled the request log

A model tester found it. In 12 s its refusals became 400 MB of spans, and some of another key's reads lost their team and query.

**Cause.** Each save reset the count of refusals, and a hundred entries of each kind could fill the half of the memory that was kept for others.

**Fix.** Refusals are counted by time, and also in bytes for each key. Each key has a share of the memory, and a sum keeps its teams (`api/log/unsaved.rs`). The same flood now makes 2 MB.

**Cost.** A path is cut at 1 KiB.

**Test.** `a_flood_of_long_refusals_is_summed_up_and_a_deleted_team_keeps_its_name` in `contract/request_log.rs`, and the script `revoked_key_fills_the_request_log`.
