# Bug 486: JSON spans at the wrong depth were dropped uncounted

A model tester found it. Spans directly in `scopeSpans` or `resourceSpans`, or in a misspelt list beside a right one, got a 200 with 0 rejected, as in 0.3.0.

**Cause.** The fix of bug 429 knew a span only by the name of its list.

**Fix.** An object outside any span counts as rejected if it has a span's id, or two of a log record's members, however they are spelt (`otlp/json/strays.rs`). Its links, its parent, and what it holds after those members do not count again.

**Cost.** A newer protocol's object with such members at those levels would count too. A stray log record with just one member, other than a span's id, does not.

**Test.** `test_json_that_has_its_spans_elsewhere_is_counted_or_refused` in `faults/test_slips.py`.
