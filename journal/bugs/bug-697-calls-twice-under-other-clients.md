# Bug 697: calls counted twice if a framework and Anthropic's, Gemini's or Bedrock's client were both traced

A model tester found it with Strands, LangChain, Agno and LiteLLM. Two calls counted as four, with no hint.

**Cause.** The fix of [bug 626](bug-626-calls-twice-under-openinference.md) knew only OpenInference's spans for OpenAI's chats.

**Fix** (`read/repeats/`). The list has its spans for the other three clients and for embeddings, and OpenTelemetry's for Bedrock. Embeddings need only the same tokens of input.
The real SDKs showed one more shape: under LangChain, the span of a streamed request has no tokens. It repeats a parent that has them.

**Not chosen.** Any child with its parent's model and tokens could count as a repeat. No query finds such pairs, so every search of `@call` would have to compare calls.

**Cost.** The search for suspects has 18 more conditions. Teams that have such spans and other calls now pay for [the comparison](bug-358-calls-recorded-twice.md). [Bug 703](bug-703-count-reads-every-call-of-a-client.md) has measurements.

**Still open.** A client that is not listed, and has no ids.

**Test.** `a_call_counts_once_if_any_known_client_records_it_too` in `crates/tidewrack/tests/contract/calls.rs`. `a_call_counts_once_if_an_unknown_client_without_ids_records_it_too` is expected to fail.
