# Bug 319: the rescue of unsealed data lost removals of annotations

**Found by** two model testers, on real processes.

**How it showed.** After "Moving unsealed spans", annotations that had been removed stood again. Without `--annotations`, none was moved.

**Cause.** Every list left out null values, though the unsealed one is a difference to the bucket.

**Fix** (`read/notes/list.rs`). That list has removals, and `export --unsealed` always writes it.

**A slip.** At first the export then exited with 1 against nodes of 0.2.0, which have no such list. It now says so and succeeds, unless `--annotations` is given.

**Cost.** `GET /v1/annotations?unsealed=true` can have null values. The export's first JSON value may be followed by lines of annotations.

**Test.** `test_the_rescue_moves_annotations_and_removals_…` in `faults/test_rescue.py`.
