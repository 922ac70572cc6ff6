# Bug 119: Updates of one span with equal ends starved each other

Found by a model tester, in the fix for [bug 23](bug-23-late-commit.md).

## How it showed

With 32 clients on one span, 4-5% of writes got a 503 after 4.7 s.

## Cause

A commit replaces a copy of equal end only if it has seen it, so each round has one winner. The others propose again, in no order, and the quickest gateway keeps winning.

## Fix

An overtaken request takes a place in its team's line, for the spans that were overtaken (`ledger/account/turns.rs`). A later request with one of those spans and the same end is overtaken too, until the first is saved,
is given up, or has not been proposed for 1-2 s.

The line only refuses, and a place gives no right to replace anything. So a late, doubled or reordered commit can hold others up for 2 s, and do nothing that it could not do before.

| Other ways | Why not |
|---|---|
| An overtaken request yields | It was tried and undone, since it lost updates |
| A queue in each gateway | A steady writer at the leader is never overtaken, so it would still starve the others |
| Waiting requests may replace each other unseen | That saves many in one round, but changes what may be replaced. A doubled late commit would bring bug 23 back, unless each try proved when it was made |

## Cost

A span takes 50-65 such updates a second, where the race saved about 85 (debug builds on a busy machine). With 32 clients none was refused and the slowest took 2.0 s; with 96, none and 4.4 s.
Several hundred will get 503s. The line is a field of format 4, with at most 256 requests of 32 spans each.

## Tests

`many_clients_update_one_span_in_turns` in the simulation, `an_overtaken_request_goes_next_until_it_leaves_or_falls_silent` in the ledger's tests, and `many_clients_can_update_one_span_with_equal_end_times` in `faults/`.
