# Bug 429: OTLP JSON at the other signal's route was dropped uncounted

A model tester sent `resourceLogs` to `/v1/traces`. The reply was a 200 with 0 rejected, so no counter moved.

**Cause.** The reader skipped an unknown member without looking at what it held.

**Fix.** The objects of any `spans` or `logRecords` under an unknown member of the request or of a group count as rejected, as the same mistake does in protobuf. That covers a misspelt `resourceSpans` or `scopeSpans`.
A request with no spans at all, and an unknown list of objects at those levels, gets a 400. Refusing every empty request with an unknown member, as `import` does, would break OTLP's rule that those are ignored.

**Cost.** That 400.

**Test.** `test_json_that_has_its_spans_elsewhere_is_counted_or_refused` in `faults/test_slips.py`, which fails on 0.3.0.
