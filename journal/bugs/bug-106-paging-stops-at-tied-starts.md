# Bug 106: Paging by trace ended in a 400 at tied start times

Found by a model tester.

## How it showed

With 120,000 traces of one start time, every page after 40,000 was a 400, and `export` wrote nothing.

## Cause

A later page was cut by start time alone. So it fetched all tied traces again, the listed ones too, until they no longer fitted in memory.

## Fix

The cursor's own start time is searched apart, for the trace ids beyond the cursor's.

## Cost

A later page by trace makes one more search, beside the other.

## Test

`instants::traces_that_start_at_one_time_are_paged_without_reading_them_all_again` in the contract tests.
