# Bug 324: A lost segment of annotations blocked its team after all of it had expired

**Found by** a model tester, on real processes.

**How it showed.** 130 s after that, searches for `@note`, listings, flushes and new annotations still got 503s.

**Cause.** A segment was dropped, and passed over by searches, by its last start. For notes that is no time, so only a rewrite removed one, and that needs its object.

**Fix** (`index/src/segment/mod.rs`). Its record has the last time that one of its notes was saved, and the ledger and searches go by that.

**Cost.** One field of format 6. A segment that was written in format 5 gets it with its next merge or rewrite, so if it is lost before that, it still blocks its team.

**Tests.** `a_lost_segment_of_notes_is_not_missed_…` in the simulation's `retention/kinds.rs`.

**What is left** shows in `faults/scripts/lost_segment_of_format_5_blocks_its_team.py`, which is expected to fail.
