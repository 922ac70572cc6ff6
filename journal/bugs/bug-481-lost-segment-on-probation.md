# Bug 481: A lost segment of annotations that expired in a stop blocked its team

**Found by** a model tester, on real processes.

**How it showed.** Annotations and flushes got 503s long after the start.

**Cause.** The segment stayed on [probation](bug-315-wrong-date-at-a-start.md), where the check for resends and the flush needed its object.

**Fix** (`ledger/jobs.rs`). No probation keeps a segment of annotations that is known to be damaged. At first that went for spans too, which [lost some](bug-591-wrong-date-erases-a-mended-segment.md).

**Cost.** The 503s last until the damage is confirmed, some seconds after the first failed read, or until a cursor's hold ends. If the date was wrong as well, putting the object back no longer helps.

**Tests.** `a_lost_segment_of_notes_that_expired_in_a_stop_…` in the simulation's `retention/probation.rs`.
