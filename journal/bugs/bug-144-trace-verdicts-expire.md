# Bug 144: Later pages judged `TRACE(...)` without the spans that had expired

Found by a model tester.

## How it showed

A trace's first span expired between two pages. `send NOT TRACE(poison)` had a total of 10 and listed 20. `send TRACE(poison)` listed 4 of 10.

## Cause

Every page finds the conditions' traces anew, under the present cutoff.

## Fix

At first a cursor kept the traces that owed their verdict to a span with under 25 minutes left. That had a bound, and so an early 410. [Bug 166](bug-166-broad-trace-cursors.md) replaced it: the spans are kept, and later pages judge by the first one's cutoff.

## Test

`test_later_pages_judge_traces_as_the_first_did` in `faults/test_erasure.py`.
