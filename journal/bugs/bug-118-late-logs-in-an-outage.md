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

## Records that were imported into a new team

Those were not among what the team had inherited, so sending them there again doubled them. Now the reader of `/v1/traces` notices spans of a record's shape: no duration, kind, status, events or links, and a body,
a severity or the name `log`. Before it saves them, the gateway has the ledger raise the team's latest inherited start time to theirs (`TeamCommand::Inherit`).

| Choice | Why |
|---|---|
| The shape, not the order of fields that [bug 117](bug-117-event-names-of-format-2.md) gives an exported event | Records without an event's name have no such mark, and a tool may sort an export's members. A span that is wrongly taken for one only costs later records a search |
| A command of its own, before the commit | It only raises a number, so it may arrive twice, late, or for a request that then fails. Commits stay as they are |
| Every request of logs asks the ledger for that time | Each node had cached it for good, and would miss an import through another. The answer is one number, so gateways need not follow the team's view |

An imported event with neither body nor severity is not noticed, and nothing checks an import against records that the team was sent first. The docs state both.

## Cost

One field of format 4. A request of logs takes a read-index round, and one with spans of that shape a record in the ledger. Neither was timed.

## Tests

`late_log_records_are_saved_in_an_outage_as_spans_are` in `faults/`, `a_team_inherits_what_released_formats_have_saved` in the ledger's tests,
and `release::log_records_of_format_2_are_not_doubled_in_a_team_that_imported_them`.
