# Bug 113: Overlapping large requests got a team's other writes refused

Found by a model tester.

## How it showed

Four senders of 9 MB ran beside 20,000 tiny spans a second. After a while small requests got 503s, on nodes with time to spare.

## Cause

A staged request held the team's floor where it found it. While each began before the last had ended, the floor never rose. So the ledger kept every identity, until they filled the team's allowance.

## Fix

A new stage holds the floor where it is due to be, which is where it would be without the older stages. Its advice names that floor, and its parts are checked through it.
So the floor trails by the length of one request at most. `Stage` has a new field for this, since logs of released formats must replay as they ran.

## Cost

A writer whose segments are older than that floor fetches the team's view first, as it does for any floor that has risen.

## Tests

`overlapping_large_requests_get_no_small_ones_refused` in `faults/test_ingest_overload.py`, and `ledger::tests::staged_requests_that_overlap_let_the_floor_rise`.
