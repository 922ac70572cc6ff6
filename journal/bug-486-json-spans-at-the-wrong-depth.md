# Bug 486: JSON spans at the wrong depth were dropped uncounted

A model tester found it. Spans directly in `scopeSpans` or `resourceSpans`, or in a misspelt list beside a right one, got a 200 with 0 rejected, as in 0.3.0.

**Cause.** The fix of bug 429 knew a span only by the name of its list.

**Fix.** In a request, an object outside any span counts as rejected if it has a `spanId` or `span_id`, in any case. Its links, and what it holds after its id, do not count again.

**Cost.** A newer protocol's object with a span's id at those levels would count too. A stray log record without one still does not, and files are read as before.

**Test.** `test_json_that_has_its_spans_elsewhere_is_counted_or_refused` in `faults/test_slips.py`.
