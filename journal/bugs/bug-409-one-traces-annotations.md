# Bug 409: One heavily annotated trace got counts of other traces refused

A model tester found it. Beside a trace with 12,000 annotations of 4 KB, a count of one span by that annotation took 20 s and got a 400.

**Cause.** Notes are read in parts of whole traces. The first look read on to the end of the first trace, in the smallest pages, before any filter was applied.

**Fix.** A look now gives up inside a trace. For a trace that fits no part, the search first finds the spans that may match, and reads only their notes, in full pages (`read_crowded` in `read/notes/parts.rs`). The values and snippets of hits are likewise read for their spans alone.

**What is left.** A count of that trace's spans still gets the 400 if their own values don't fit. Narrowing it now helps.

**Test.** `a_trace_with_more_annotations_than_fit_refuses_no_count_of_other_spans` in the simulation's `snapshots/needless.rs`.
