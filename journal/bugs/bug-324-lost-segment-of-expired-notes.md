# Bug 324: A lost segment of annotations blocked its team after all of it had expired

**Found by** a model tester, on real processes.

**How it showed.** 130 s after that, searches for `@note`, listings, flushes and new annotations still got 503s.

**Cause.** A segment was dropped, and passed over by searches, by its last start. For notes that is no time, so only a rewrite removed one, and that needs its object.

**Fix** (`index/src/segment/mod.rs`). Its record has the last time that one of its notes was saved, and the ledger and searches go by that.

**Second fix** (`ledger/retention.rs`). A segment that was written in format 5 gets that time only with a merge or rewrite, so a lost one never did. Once it is known to be damaged, a tick gives it the present time, which none of its notes was saved after.

**Turned down.** Dating all such segments at the raise would erase sound notes early if the clocks were behind just then.

**Cost.** One field of format 6.

**What is left.** Such a segment blocks its team for one retention from when its loss is found, though its notes may expire sooner. Nothing else has their times.

**Tests.** `a_lost_segment_of_notes_is_not_missed_…` in the simulation's `retention/kinds.rs`, and the two `a_lost_segment_with_notes_of_format_5_…` in `ledger/tests.rs`, of which one is expected to fail. `faults/scripts/lost_segment_of_format_5_blocks_its_team.py` failed before the second fix.
