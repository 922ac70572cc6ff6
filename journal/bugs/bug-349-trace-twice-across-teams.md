# Bug 349: Pages across teams listed a trace twice after an expiry

A model tester found it. Two teams had the same four traces, and pages by trace, oldest first, listed nine.

**Cause.** Every team but that of the last hit went on from just before that hit's trace. If the trace's first span then expired, it lay in a *gap*, whose traces count as never shown.

**Fix.** The cursor says which teams have shown that trace, and those go on after it (`Shown` in `read/across/tokens.rs`). That follows what 0.3.0 reads, so both releases take each other's cursors.

**Test.** `a_trace_that_several_teams_have_is_listed_once_for_each_though_its_first_span_expires` in `tidewrack/tests/contract/instants/pieces.rs`.
