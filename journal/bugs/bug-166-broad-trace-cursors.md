# Bug 166: The cursor of a `TRACE(...)` search got its 410 early

Found by model testers.

## How it showed

With 90,000 traces about to expire, a cursor got a 410 after 43 s. It should last 10 minutes. 5,000 traces were enough if one source had them all. So was an outage of the bucket, or a retention that was set or shortened.

## Cause

The fix of [bug 144](bug-144-trace-verdicts-expire.md) copied the verdicts that rested on expiring spans into the cursor or the bucket, up to 65,536, and refused to go on without the others.

## Fix

The spans are kept instead. A first page sees to it that the ledger has a *hold* that is under 30 s old (`ledger/holds.rs`). For 11.5 minutes no seal, merge or tick drops what that left visible.
A later page searches by the first one's cutoffs, and hides what has expired by its filter, which does not apply inside `TRACE(...)` (`read/verdicts.rs`). The copying is deleted.

If the retention is lengthened meanwhile, a segment with held spans is merged with no other until the hold ends, since a segment has only one cutoff.

More shelves were the first idea. The first page would have read and stored every trace of the next 25 minutes, which has no bound. And a retention can be set at any time, so to survive that
it would have had to store every verdict of the team's whole history.

## Cost

An expired span can stay in storage for 12 minutes if its team has just searched with `TRACE(...)`. That is longer than the stated quarter only for a retention under 48 minutes. There the two promises conflict, unless
every first page judges all traces: an exact page in the tenth minute needs either the spans or the verdicts. The cursor's is one of the six numbered promises, so it went first. Deletions are erased as before.

A first page with `TRACE(...)` takes one more read-index round, and a record in the ledger at most every 30 s for each team. It no longer searches the oldest segments or writes to the bucket. That was not timed.

A page by trace that would have to forget listed traces in an outage now gets a 503, if the team has a retention. No test covers that branch.

## Tests

`retention/cursors.rs` in the simulation waits the ten minutes: under a steady retention, in an outage, and with one that is set, shortened, or set and lifted. `test_a_cursor_outlasts_the_expiry_of_very_many_traces` in `faults/test_erasure.py` has 70,000 traces.
