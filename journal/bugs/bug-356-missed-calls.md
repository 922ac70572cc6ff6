# Bug 356: `@call` missed the calls of three set-ups

A model tester found it. LiteLLM's Messages route and ADK with the stable conventions had no calls, and the OpenAI Agents SDK under Logfire had no tools.

**Cause.** An unlisted operation meant no call. Logfire's template for a tool was unknown. ADK's only span looked like the inner one of its first schema.

**Fix.** LiteLLM's words are listed, and any other word is a call if a model answered with tokens, unless it names work around calls. The template is known. ADK's span is a call if it has the answering model or failed, and [the search](bug-358-calls-recorded-twice.md) drops it if a `call_llm` has its event's id.

**Cost.** See [bug 355](bug-355-missing-tokens.md) for stored spans.

**Still open.** With the stable conventions, a call whose model reports no version is missed. It equals the inner span of ADK 1.26, whose counts would otherwise be exact only within the search's limit.

**Test.** `one_span_tells_its_call` in `crates/tidewrack/tests/contract/calls.rs`, and `two_spans_of_one_call_count_once_and_two_calls_twice` in `crates/tidewrack/tests/contract/calls.rs`.
`a_call_of_adk_counts_though_its_model_reports_no_version` there shows what is left, and is expected to fail.
