# Bug 166: A broad `TRACE(...)` search of a large team can lose its cursor early

Found by a model tester (fixes).

## How it showed

With 90,000 traces about to expire, a cursor got a 410 after 43 s. It should last 10 minutes.

## Cause

The fix of [bug 144](bug-144-trace-verdicts-expire.md) keeps at most 65,536 verdicts, and refuses to go on without the others. Before it, such pages could be wrong.

## Fix

It is open for searches that could list 4,096 traces or more. Keeping the verdicts on several shelves, and reading only those that have expired, would lift the limit.

## Test

`test_a_cursor_outlasts_the_expiry_of_very_many_traces` in `faults/test_erasure.py`, which is expected to fail.
