# Bug 325: The upgrade hid spans of 0.2.0 that had the times of notes

**Found by** a model tester, on real processes.

**How it showed.** Three spans with a start after 2262 and one exact end in 1970 were in no search after the upgrade to 0.3.0.

**Cause.** Those two times alone made a row a note, whichever release had saved it.

**Fix** (`spans/src/note.rs`). A note must also have the [start that follows from its trace](bug-317-span-replaces-a-note.md), as every real one has.

**What stays.** A segment with such a span that 0.3.0 itself has sealed or merged is recorded as one of notes, and searches for spans pass over it.
Its record does not tell it from a real one, so a fix would have to index every segment of notes from 0.3.0 anew. That was not built: it takes a span with one exact end in 1970 and a start after 2262. New spans with those times are still rejected, since 0.3.0 may be among the nodes.

**Cost.** A hash for each row with those times.

**Tests.** `a_stored_span_with_the_end_of_notes_is_a_span` in the simulation's `retention/kinds.rs`.

**What is left** shows in `faults/scripts/segment_of_the_last_release_hides_spans_with_the_times_of_notes.py`, which is expected to fail.
