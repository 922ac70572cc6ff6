# Bug 115: A cursor by trace got a 410 within seconds

Found by a model tester, in the fix for [bug 6](bug-06-expiry-repeats-traces.md).

## How it showed

Oldest first, the second page got a 410 after 5 s: with over 2,048 listed traces that began at the cutoff and had later spans, or over 24 and a retention that was set between pages.

## Cause

Once a trace's first match has expired, only the cursor knows that it was listed, and the cursor's room was bounded.

## Fix

Past 24 traces, a page writes their ids to a small object in the bucket, and the cursor names that (`read/shelves.rs`). Small ones are joined, so a cursor has few. A page reads only those
with a hit that has expired, and searches on until it is full. Every node lists them each 12 minutes, and deletes those that it has seen before.

Bug 6's journal expected the fix to keep expired rows for 11 minutes. Under a short retention that breaks the stated time to erase them. A cursor of any length would not fit a request, or an MCP reply.

## What stays

While the bucket takes no write, a page is still answered, and its cursor holds up to 2,048 ids as before. Beyond that a team with a retention [gets a 503](bug-166-broad-trace-cursors.md), and one that sets a retention later can get the early 410.

## Cost

A PUT, and about one GET, for each such page that takes the open traces past 24. Teams without a retention pay it too, since one may be set at any time. Ids of traces stay in the bucket for up to 24 minutes while a node keeps running.
A page whose cursor has expired hits holds 16 bytes for each of those traces.

## Tests

`instants::a_cursor_by_trace_lasts_however_many_of_its_hits_expire`, which replaces a test that expected the 410; `what_a_cursor_keeps_in_the_bucket_outlasts_it_and_then_goes` in the simulation;
and `a_cursor_by_trace_lasts_while_its_first_spans_expire` in `faults/`.
`a_cursor_by_trace_from_an_outage_…` in `faults/` is expected to fail.
