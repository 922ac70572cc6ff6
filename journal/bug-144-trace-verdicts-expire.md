# Bug 144: Later pages judged `TRACE(...)` without the spans that had expired

Found by a model tester (record).

## How it showed

A trace's first span expired between two pages. `send NOT TRACE(poison)` had a total of 10 and listed 20. `send TRACE(poison)` listed 4 of 10.

## Cause

Every page finds the conditions' traces anew, under the present cutoff.

## Fix

A page that has a next one searches each condition among the spans with under 25 minutes left, and its cursor keeps those traces (`read/witnessed.rs`). Later pages add them to what they find. A cursor
gets a 410 once the cutoff passes what it has looked at, which is sooner than 10 minutes only past 65,536 such traces, in an outage of the bucket, or after a shorter retention.

Judging by the first page's cutoff would need the expired rows, and a short retention promises to erase those within a cursor's life.

Under a retention, the first page of such a query now reads the team's oldest segments too, and may write to the bucket. That was not timed.

## Test

`test_later_pages_judge_traces_as_the_first_did` in `faults/test_erasure.py`.

## What the next tester found

With 90,000 traces near the cutoff, a search for 50 fresh ones took 190 ms of CPU in place of 2, and its cursor got a 410 after 43 s. The page now first asks which traces it could list, and looks only at those
if they are under 4,096. A broad search of such a team can still lose its cursor early, which is [bug 166](bug-166-broad-trace-cursors.md).
