# Bug 410: draining a large dead zone failed with a false message

**Found by** a model tester, on real processes.

**How it showed.** `drain --zone` of 80 dead nodes said that one "has started again", and exited with 1. The drain did finish.

**Cause.** The nodes without extents left first. With over 64 departed members the roster forgot them, and the command took a missing member for a restarted one.

**Fix.** A member that is no longer listed has left. One that starts again is listed, with another run.

**Cost.** None.

**Test.** `a_drain_succeeds_though_the_roster_forgets_…` in the simulation's `placement/stops.rs`.
