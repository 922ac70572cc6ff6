# Bug 169: A steady writer is refused once another team searches

Found by a model tester (load).

## How it showed

Of 2,000 one-span writes a second through one node, 4-22% were refused, and 83% on busy cores. One search in 5 s was enough. `9941ae1` took them all, and kept the other team within 2x. At 1,200 a second none is refused.

Once each, without a traced cause: 500 requests a second with a revoked key held the operator's 404s for 2 s, and 3 of 40 spans of 40 MB got a 503 through a gateway.

## Cause

By reading: since the fix of bug 83 the team's own load makes the probes late, and nothing checks that another team is slowed (`engine/src/restraint.rs`).

## Fix

None has been tried; it is open. The tests of promise 6 can't see it, since they let a flood be refused at will.

## Test

`test_a_steady_writer_is_not_refused_for_another_teams_search` in `faults/test_fairness.py`, which is expected to fail.
