# Bug 118: Late log records got a 503 while the bucket was down

Found by a model tester, in the fix for [bug 11](bug-11-log-records-of-format-2.md).

## How it showed

In a new cluster, after a restart with empty caches, log records that started among saved spans got a 503 in an outage. Spans with the same times were saved, as the records had been by the last release.

## Cause

A record is checked against the spans that format 2 may have saved. Nothing said which those were, so each node took all that was saved before it started.

## Fix

A team's first commit of format 4 notes in its settings the sequence number and the latest start time that it then has (`View::inherited`). Only records that start among those spans are checked.
A team that this release made has none. Checkpoints carry the note, so it lasts through a restore.

## What stays

Records that start among what a team had before the upgrade still need the bucket, also if only format 3 saved that: merges keep no mark of a span's format. Saving them unchecked could double them.
An old record that is imported into a new team is not checked against either, so sending it there again in the old encoding doubles it.

## Cost

One field of format 4.

## Tests

`late_log_records_are_saved_in_an_outage_as_spans_are` in `faults/`, and `a_team_inherits_what_released_formats_have_saved` in the ledger's tests.
`log_records_of_format_2_are_not_doubled_in_a_team_that_imported_them` is expected to fail.
