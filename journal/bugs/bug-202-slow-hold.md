# Bug 202: A cursor whose hold was slow got its 410 early

A model tester's lead, shown in the simulation only.

## How it showed

With fsyncs of 1.2 s, a team without a retention searched with `TRACE(...)`. A retention was then set, and the next page got a 410 within seconds. No page was wrong.

## Cause

A first page waited 1 s for its [hold](bug-166-broad-trace-cursors.md). Without a retention it then gave out a cursor that had none.

## Fix

Such a page asks again before it gives out a cursor, until its deadline (`read/verdicts.rs`). The later hold does as well if the cutoffs are unchanged. Every cursor now has one.

## Cost

While the ledger answers reads but commits nothing, such a page gets a 503. A search that needs no cursor is answered as before.

## Test

`a_cursor_whose_hold_was_slow_outlasts_a_retention_that_is_set_afterwards` in the simulation.

## Two leads that did not show

| Lead | Outcome |
|---|---|
| `keeps_apart` leaves tiny segments unmerged for good | Only while a hold from before a longer retention lasts, however often the team searches: `segments_that_a_hold_keeps_apart_are_merged_though_the_team_goes_on_searching` |
| Counts got their 503 after 5.6 s in an outage of the bucket | On three nodes with cold caches and 31,000 spans, 6 and 60 clients sent six kinds of count to a store that refused or was frozen. The slowest of 2,049 replies took 4.70 s, on a busy machine. A count that first works for over 1.7 s [may be refused later](../../docs/failures.md#how-soon-a-request-is-refused). That was not tried, and may be what the tester saw |
