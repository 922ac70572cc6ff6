# Bug 515: JSON spans inside a scope or resource were dropped uncounted

**Found by** a model tester, on real processes. 0.3.0 has it too.

**How it showed.** With one closing brace too late, a request got a 200 with 0 rejected, and nothing was saved.

**Cause.** The reader looked for strays only where the innermost known object was the request or a group.

**Fix** (`otlp/json/strays.rs`). It looks everywhere outside a span. Children in a span's own `spans` count too.

**Test.** `test_json_that_has_its_spans_elsewhere_is_counted_or_refused` in `faults/test_slips.py`.
