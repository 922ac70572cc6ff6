# Bug 114: A count got a final 400 because its node had been frozen

Found by the simulation, on a seed whose timing another fix had shifted.

## How it showed

A node's clock jumped by 55 s during a count of a few spans, which was then refused as taking over 60 s.

## Cause

The pace of a long read is judged inside its deadline, so on waking it was judged first, with the pause as time spent.

## Fix

A read that has missed its deadline is stalled, which is a 503. The first guess, that a peer had extended the deadline, was wrong: the request was only 57 s old.

## Cost

None.

## Test

`a_scan_on_a_node_that_was_frozen_is_not_refused_for_good` in `read/pace.rs`. A scenario in the simulation came first, but passed without the fix, since its held read failed sooner.
