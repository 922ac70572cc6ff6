# Bug 626: calls counted twice under two instrumentations of OpenInference

A model tester found it, with OpenAI's Agents SDK, Strands and LangChain. Ten calls counted as twenty, with no hint.

**Cause.** A pair needed a response's id on one span, and OpenInference has none as an attribute.

**Fix** (`read/repeats/pairs.rs`). Its spans `ChatCompletion` and `Response` record each request of OpenAI's client, as Anthropic's own do. One is its parent's call if both have the same model and both token counts, or the parent has no tokens.
If it only runs beside a like span, the reply has the hint of bug 519.

**Cost.** Searches of `@call` now compare the calls of teams that have spans of those names and other models' calls too, which takes [time and memory](bug-358-calls-recorded-twice.md).
At first they did so without other calls, and a model tester saw five of six counts at once get a 429.

**Test.** `a_call_counts_once_if_openinference_records_its_client_too` in `crates/tidewrack/tests/contract/calls.rs`.
