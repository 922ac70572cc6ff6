# Bug 357: wrappers and cached answers counted as calls

A model tester found it. LlamaIndex's calls and the AI SDK's embeddings counted twice, and LiteLLM's cached answers counted with their tokens.

**Cause.** Each declares the kind of a call, and that was believed.

**Fix.** LlamaIndex's helpers are known by their names, if they have no tokens. `litellm.cache_hit` is read. The outer span of an embedding equals a real one without tokens, so [the search](bug-358-calls-recorded-twice.md) drops it if it has such a child.

**Cost.** See [bug 355](bug-355-missing-tokens.md) for stored spans.

**Test.** `one_span_tells_its_call` in `crates/tidewrack/tests/contract/calls.rs`, and `two_spans_of_one_call_count_once_and_two_calls_twice` in `crates/tidewrack/tests/contract/calls.rs`.
