# Bug 115: A cursor by trace got a 410 within seconds

Found by a model tester, in the fix for [bug 6](bug-06-expiry-repeats-traces.md).

## How it showed

Oldest first, the second page got a 410 after 5 s: with over 2,048 listed traces that began at the cutoff and had later spans, or over 24 and a retention that was set between pages.

## Cause

Once a trace's first match has expired, only the cursor knows that it was listed, and the cursor's room was bounded.

## The first fix, in 0.2.0

Past 24 traces a page wrote their ids to small objects under `cursors/` in the bucket. That cost most such pages a search, a PUT and a GET, and every node a listing each 12 minutes.
While the bucket took no writes a cursor held 2,048 ids itself, and beyond that got a 503 or still its early 410.

## The fix

The first page takes a [hold](bug-166-broad-trace-cursors.md), as one with `TRACE(...)` does, so the expired matches stay in storage. A later page looks for its traces among them (`read/listed.rs`). It needs no write to the bucket.

A hold alone is wrong, as bug 6 had found: a trace whose first match expired *before its page came* would count as listed, and never be shown. So the cursor notes each *gap*, from its last hit to a cutoff
that has overtaken it. Only a match outside the gaps shows that a trace was listed. The look back asks for each trace's first match, and again from the end of the gap for those that were in one.

| Other way | Why not |
|---|---|
| Keep the first page's order, and show each trace by its first match that has not expired | The cursor would not grow, but hits would be out of order. After a retention is cut from 90 days to one, a page would also walk through 89 days of traces with nothing to show |
| Gaps without the last hit's trace id, at half the size | Traces that start at the same time as that hit would be lost or repeated |

## Cost

Such a team's expired spans may stay for 12 minutes. A first page takes a read-index round more, and a record in the ledger at most every 30 s. A later page makes one more search or a few, and only once spans have expired since the first.
A gap is about 70 characters. A cutoff moves once a second and a hold lasts 690, so a cursor stays under 50 KB even if every page is overtaken. None of this was timed.

The leader of the first ledger group deletes what 0.2.0 left under `cursors/` (`earlier/upkeep/old_cursors.rs`).

## Tests

`a_cursor_by_trace_from_an_outage_outlasts_a_new_retention` in `faults/` failed before. `instants::a_trace_whose_first_span_expired_between_two_pages_is_still_listed_once` has three gaps.
