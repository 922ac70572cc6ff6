# Bug 69: A deleted team's text, and segments that expired in an outage, stayed longer than stated

Found by a model tester.

## How it showed

While other teams wrote, a deleted team's text stayed in the journals for `--seal-after` plus a minute. A segment that expired early in
an outage of over five minutes stayed in the bucket for up to an hour after it.

## Cause

A journal file went only with the last stream in it. The ledger forgets retired objects after five minutes; the collector noticed that it had
missed some, but swept only if a trace's deletion was due.

## Fix

The journal punches holes where removed streams were, 10 to 20 s after their removal (`mesh/src/journal/writer.rs`). That covers sealed extents too,
so a deleted trace no longer waits for another team's seal. A start does the same for all that it did not recover. Fragments keep their offsets, and
reading already skipped what is not a fragment, so the format is the same. Writing each such file again would have added up to 32 MB of writes for it.

The collector sweeps as soon as it has missed something.

## Cost

A few calls and one sync for each file that outlives some of its streams. On a file system that can't punch holes the node logs that, and the text
goes with the file.

## Tests

In `faults/test_erasure.py`, `a_deleted_team_leaves_the_journals_within_about_a_minute` and `segments_that_expire_in_a_long_outage_leave_the_bucket_after_it`.
In the simulation, `what_was_retired_just_before_a_long_outage_is_deleted_after_it`. In the journal's, `removed_text_leaves_files_that_other_streams_keep`.
