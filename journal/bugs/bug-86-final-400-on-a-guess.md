# Bug 86: A count of 13 s got the final 400 for being too long

Found by a model tester.

## How it showed

Of 920 segments, 20 were small to store and slow to match. A count that took 13-19 s was refused after 3.5 s as needing over 60.

## Cause

A searcher took its smallest sources first, and extrapolated from those that had finished. A few dear ones stood for all.

## Fix

Sources are taken in random order, the small ones still first, and each one's CPU time is measured (`read/pace.rs`). If a scan fits its limit, only so many
sources can cost a given amount. It is refused when the sample has so many more that the chance is under one in 10,000, for any of 48 amounts.
The same test is made of the times between the starts of sources, with a wider margin, for a scan that waits for the store.

A node that is crowded still goes by a hopeful estimate, since its refusal is a 429.

## What can't be known early

A scan of a few large segments gives no sample, and gets its 400 at 60 s. Progress inside a segment would not settle it either, since its rows are not in random order.
A segment's size is no longer used, so some scans of a few dozen segments are refused later than they were.

## Cost

Two readings of the thread's clock for each slice, in calls that last over 100 ms. Not timed.

## Test

`a_count_of_ten_seconds_is_not_refused_as_too_long` in `faults/test_long_searches.py`, and the unit test in `read/pace.rs`.
