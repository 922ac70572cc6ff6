# Bug 355: `@call` left out cached, reasoning and streamed tokens

A model tester found it. Under Langfuse's handler for LangChain, 2,000 tokens counted as 200. Logfire's streamed calls had none.

**Cause.** Langfuse's members are parts that add up, and two of them were taken for the whole. Logfire has a stream's tokens on a log record, and those had no `@call`.

**Fix.** The parts are added, unless `input` and `output` already make up the total (`spans/src/query/usage.rs`). That record gives its tokens and no model, which is [bug 694](bug-694-streamed-tokens-without-a-model.md).

**Stored values.** The rules have a version, `CallReader::RULES`. A segment has it in a number of its footer, and a log record in a byte after its entries. Release 0.3.0 reads neither, and writes 0 and nothing, also when it seals or merges
what a later release wrote. Calls of another version count as not kept, so their spans are read. That needs no new format. A node of 0.3.0 still answers by its own rules until it is replaced.

**Cost.** A count by `@call` reads each call that 0.3.0 stored, also after merges, as it does for earlier releases: 4 to 6 µs a span in [the earlier figures](../computed-fields.md#figures). Trusting segments that lack the keys of the changed rules was considered. Nearly every segment has `gen_ai.operation.name` or OpenInference's kind, so it would spare few.

**Test.** `one_span_tells_its_call` in `crates/tidewrack/tests/contract/calls.rs`, `faults/test_stored_calls.py`, and the real SDKs in `interop/calls.py`.
