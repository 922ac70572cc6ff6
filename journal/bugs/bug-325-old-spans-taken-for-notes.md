# Bug 325: The upgrade hid spans of 0.2.0 that had the times of notes

**Found by** a model tester, on real processes.

**How it showed.** Three spans with a start after 2262 and one exact end in 1970 were in no search after the upgrade to 0.3.0.

**Cause.** Those two times alone made a row a note, whichever release had saved it.

**Fix** (`spans/src/note.rs`). A note must also have the [start that follows from its trace](bug-317-span-replaces-a-note.md), as every real one has.

**Second fix** (`ledger/policy/rewrites.rs`, `index/src/segment/rows.rs`). A segment with such a span that 0.3.0 itself had sealed or merged is recorded as one of notes, and its record does not tell it from a real one.
So after the raise, each segment of notes from format 5 is merged once by itself, two of a team at a time. If it has only spans, that makes it a segment of spans. If it has both, its new record says so, and it is then indexed anew, which parts them.

**Turned down.** Indexing all of them anew would take one step, but would put every cluster's annotations through a path that few segments take.

**Cost.** A hash for each row with those times, and one rewrite of the annotations that were sealed before the raise. New spans with those times are still rejected, since 0.3.0 may be among the nodes.

**Tests.** `a_stored_span_with_the_end_of_notes_is_a_span` in the simulation's `retention/kinds.rs`. `faults/scripts/segment_of_the_last_release_hides_spans_with_the_times_of_notes.py` has both kinds of segment, and failed before the second fix.

**What is left.** Until the raise they stay hidden, since a record of format 5 has no room to say that a segment was looked at. A test in `faults/test_format_5.py` is expected to fail for that.
