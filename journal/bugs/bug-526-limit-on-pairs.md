# Bug 526: the limit on pairs was not the documented one

A model tester found it. With 40 conditions on `@call`, 2,000 calls counted as 2,492. And 40,000 calls of ADK counted as 30,000.

**Cause.** The list of repeats stood in the query once for each condition, and shared its room. Past the limit, all of ADK's inner spans were taken for repeats unseen.

**Fix.** The list stands at most twice for the conditions on one span. The guess about ADK is gone.

**Cost.** A count over more than 50,000 spans of ADK's first schema has the older calls twice, with a hint, like any other of bug 358. Many `TRACE` conditions on `@call` still share the room.

**Test.** `many_conditions_leave_room_for_as_many_repeats` in `crates/tidewrack/tests/contract/calls.rs`. The case of ADK has no test of its own.
