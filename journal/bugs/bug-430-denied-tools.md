# Bug 430: a denied tool counted as run

A model tester found it. With pydantic-ai, one approved and one denied payment counted as three.

**Cause.** The request for approval has a tool's span.

**Fix.** A span whose `pydantic_ai.tool.deferral.name` is `ApprovalRequired` is no call. One with `CallDeferred` still is: its function ran, and no later span records it.

**Cost.** See [bug 355](bug-355-missing-tokens.md) for stored spans.

**Test.** `one_span_tells_its_call` in `crates/tidewrack/tests/contract/calls.rs`.
