# Bug 111: Restarts kept a mended segment `damaged`

Suspected by one model tester, and shown by another.

## How it showed

A damaged segment was put back, and one of its traces deleted. With a node restarting every 40 s, it still counted as damaged after eight minutes,
and its deleted text was in the bucket.

## Cause

The five minutes between tries started again with each leader. A try that no worker took also counted as made.

## Fix

A new leader tries the damaged segments at once, and a segment's pause starts only when a worker has begun its job (`upkeep/purge/stuck.rs`).

## Cost

Each election has each damaged segment read once more.

## Tests

`restarts_do_not_keep_a_mended_segment_from_being_erased` in `faults/test_erasure.py`, and `restarts_do_not_put_off_the_retry_of_a_damaged_segment` in the simulation.
