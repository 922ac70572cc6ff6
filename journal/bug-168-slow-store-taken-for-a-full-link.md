# Bug 168: A slow store is taken for a full link

Found by a model tester (load).

## How it showed

With a store of 100-600 ms and two cold searches a second, 7 of 16 were refused, all in the first 8 s. `9941ae1` refused none. Stores of 30-100, 30-500 and 250-450 ms pass.

## Cause

By reading: the fix of bug 80 starts from a usual time of 100 ms, and one answer under 300 ms defeats its test for a store that is only slow (`engine/src/store/throttle/congestion.rs`).

## Fix

None has been tried; it is open. The fix of bug 80 stays, since a collapse for 30 s is worse than these refusals.

## Test

`test_a_store_that_is_only_slow_gets_no_searches_refused` in `faults/test_fairness.py`, which is expected to fail.
