# Bug 88: Each step of a count could wait 2 s

Admitted by the records. A model developer showed it on real processes.

## How it showed

A count of eight `TRACE(...)` conditions took 3.5 s alone on one core. Beside two busy teams it was answered after 16.4 s, of which it had waited 13.

## Cause

A scan's waits were forgiven after each step, because its steps waited for each other ([bug 79](bug-79-search-waits-for-itself.md)).

## Fix

Nothing is forgiven. So that a lone count of thousands of steps does not collect 2 s from threads that wake, a job for which the pool has a free thread does not count as waiting.

## Cost

On a busy node a long count now gets a 429 where it was answered late.

## Test

`the_waits_of_a_counts_steps_add_up` in `faults/test_long_searches.py`. The engine's `a_step_for_which_a_thread_only_has_to_wake_…` shows the part about waking threads.
