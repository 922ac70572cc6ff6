# Bug 522: counts kept repeats that pages dropped

A model tester found it. A search had a total of 1 and no hits, and `TRACE(@call.model)` as a key had the model of a repeat. The fix of bug 358 had caused the first.

**Cause.** A count looked only around matches that had an id, though the other span may have it. A tool's pair depended on a window around the page. Keys of traces knew no repeats.

**Fix.** A count judges all matching calls. Tools have no window, and that of models is part of the rule for a pair. Keys of traces are read without repeats.

**Cost.** A team with response ids has its other calls listed too, within the same limits. A search by tool reads all the tools of its hits' traces. Beyond the limits, bug 358 stays open.

**Test.** `totals_pages_and_tables_agree_on_which_span_is_the_repeat` in `crates/tidewrack/tests/contract/calls.rs`.
