# Bug 627: a transcript had the tools of LangChain, ADK and LlamaIndex twice

A model tester found it with the real SDKs. One payment read as two.

**Cause.** A tool's span is matched with the model's call and the next input by its text. OpenLLMetry wraps LangChain's arguments and results, and OpenInference wraps the results of ADK and LlamaIndex. For LangChain it leaves out the name of a lone argument.

**Fix** (`transcript/texts.rs`, `shown.rs`). Those wrappings are taken off, and those of results only if they name the span's own tool or are a tool's message. A bare text is the run of a call that had it as its only argument.

**Not chosen.** Matching by the call's id would hide a tool that ran with other arguments than the model gave.

**Test.** `a_tool_is_there_once_however_its_sdk_wraps_it` in `crates/tidewrack/tests/contract/transcripts.rs`.
