# Bug 5: An outline with a hole ended as a whole 200

Found by a model tester.

## How it showed

The retention was cut while an outline of 80,000 spans streamed. It had spans 1-20,000 and 70,002-80,000.

## Cause

Each page was a search of its own with a cursor, and a later page hides what has expired since. `/v1/fields` had the same mistake.

## Fix

Both now hold one snapshot for the whole request. The outline uses the trace reader, so there is one check in place of two. After a move, that looks for the last span that it delivered: a deletion takes
all of a trace and expiry its oldest spans, so the rest is there if that one is. A list of fields is gathered whole, in a temporary file, before its first page is sent.

At first it read each page only when the client wanted it, and broke off if its data had moved and the cutoff too. A model tester showed that this broke long lists for any team with a retention.

## Cost

A whole outline is planned on the node that was asked, as a trace is, and not on one of the team's coordinators.

## Test

`instants::an_outline_has_no_hole_where_spans_expire_meanwhile` in the contract tests.
