# Bug 68: Deleted text stayed in unfinished uploads, or returned with a late one

Found by two model testers.

## How it showed

A node was killed while it uploaded a segment, and the parts kept a trace's text after `deletions_pending` had fallen to 0. In the other case a
PUT got no answer and was sent again. The first copy landed after the segment had been deleted, and stayed for up to an hour.

## Cause

Only the uploading process aborted its uploads, and a sweep listed only objects. Sweeps followed only failed jobs, and a deletion waited for
the first one, however soon after the failure that was.

## Fix

- A sweep also lists unfinished uploads, and aborts those of garbage (`engine/src/store/unfinished.rs`). The test store serves `ListMultipartUploads`.
  A store that refuses the call is logged, sets `tidewrack_uploads_unlisted`, and holds up nothing.
- `Finish` names the objects that were sent more than once (`ledger/leftovers.rs`). For 16 minutes, which is longer than S3 honours a signature,
  the collector deletes those that are garbage every 15 s. That needs no listing, which matters where many PUTs are retried.
- After a job that was given up, or an election, the bucket is swept five times in 1,000 s. A worker that finds its job given up, or its team
  deleted, says so, since it may have been paused for longer.
- A deletion stays pending until such a look that began at least 20 s after the event.

Two leads of the tester had the same cause. A merge that outgrew its memory and started again left its first objects, and now reports that in `Finish`.
A sweep ran inside the collector's round, so a slow listing held up all deletions; it now runs beside it (`upkeep/collector/sweeps.rs`).

## What is left

A write that the store carries out over 20 s late can still bring an object back after `deletions_pending` has fallen, until the next look.
Keeping deletions pending for 15 minutes would break their stated time. An empty object in place of the deleted one would shut such a write out,
but readers would take it for a corrupt object, and the names that a killed node used are not known.

A backup's own unfinished uploads are left to the lifecycle rule. MinIO lists no uploads under a prefix (its issue 20989), so none is sent unless the URL has one.

## Cost

One more permission. A deletion takes up to half a minute longer after an election, a failed job in its group, or a repeated upload of its own segment.
Five sweeps follow such a job, where there were two. `Finish` and the ledger gain a field in format 4.

## Tests

In `faults/test_erasure.py`: `an_upload_that_a_kill_broke_off_keeps_no_deleted_text`, `a_late_upload_does_not_bring_deleted_text_back`,
`a_store_that_does_not_list_uploads_is_reported_and_holds_up_nothing`, and `no_deleted_text_is_left_anywhere_after_a_run_under_faults`, which scans every file.
In the simulation: `an_upload_without_an_answer_is_looked_for_before_a_deletion_ends_and_long_after` and `a_sweep_that_hangs_holds_up_no_deletion_that_needs_none`.
Also the engine's `unfinished`, and `a_job_that_outgrows_its_memory_after_storing_an_object_reports_orphans`.
