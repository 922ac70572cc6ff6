# Bug 452: one foreign key stopped every listing

**Found by** a model tester, on real processes.

**How it showed.** With `data//x` in the bucket, `flush`, `restore` and sweeps failed.

**Cause.** The S3 client fails a whole page for a key that is no path.

**Fix.** Such entries are taken out of the page before the client sees it (`engine/src/store/absence.rs`).

**Cost.** One more pass over each page.

**Test.** `a_listing_passes_over_keys_that_are_no_paths` in the engine's tests, and `faults/scripts/foreign_key_stops_flush_and_restore.py`.
