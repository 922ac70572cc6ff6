# Bug 82: Searches that never reached a door slowed other teams up to 75x

Found by a model tester.

## How it showed

One team sent searches with 30,000 `fields`, which get a 400, 48 at a time. Other teams' median went from 3 ms to 216-257 ms, on nodes with cores of their own.
Searches with a revoked key took it to 13-19 ms, and so did MCP's `tools/list`.

## Cause

All before the door ran on the event loop, was charged to nobody, and was never held back. The long bodies had already moved to the pool with the fix for MCP's `_meta`, which left
that flood at 1.0x. The others still gave 5.8-6.8x, since a short request costs little in any one place: its socket, its handler, and for an unknown key a query to the ledger.

## Fix

Every request has a tab (`engine/src/overhead.rs`, `api/tab.rs`), which measures its handler's CPU time on the event loop, whatever the route.

- If it ends in a 4xx other than 429, its reply is held back so that one team's mistakes take a sixteenth of the loop. All requests without a valid key count as one team.
  This needs no verdict of a flood, so it acts at once, but only while another team searches.
- Otherwise the time counts as its team's [overhead](bug-83-small-writes.md). That covers `tools/list`, which passes a door to check its key.

Look-ups of unknown keys had one limit of 1,024 for all, so one revoked key could get other teams' first requests to a node refused. Past that number each team that a key names may now still have 64.
That was found by reading, and not shown on real processes.

Refused keys are not remembered, as the tester had suggested. Holding the replies back paces the look-ups too, and a cache of refusals would be one more thing that could be stale.
Requests without a known key are not made to wait before their handler, since a valid key's first request is among them.

## Cost

Two readings of the thread's clock for each poll of a handler, and a second hash of the key. A client that makes over about 400 mistakes a second on one node gets its errors up to 2 s late.

At first the operator counted among those without a key, so a model tester saw its 404s held for 2 s beside a revoked key's flood. Requests with the admin token now have no tab.

Two leads are known by reading, and have not been measured. Floods from over 2,048 connections to one node are held back only in part, since each held reply keeps its connection's buffers. Replying at once and
pausing the idle connection would need none, but behind a proxy it would delay another team's next request. TLS handshakes are charged to nobody, since they come before any key.

## Test

In `faults/test_fairness.py`: `a_flood_of_mistakes_does_not_slow_other_teams`, `a_flood_of_mcp_listings_does_not_slow_other_teams` and `searches_that_never_reach_a_door_do_not_slow_other_teams`.
The unit test of `api/extract.rs` checks the limit on look-ups. Since [the scheduler](../scheduler.md), mistakes take turns and are not held back, and the contract test `the_operator_waits_for_no_turn_…` checks the admin token's exemption.
