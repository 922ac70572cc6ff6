# Bug 435: Gemini's transcripts were out of order, and Bedrock's doubled a call

A model tester found it. Gemini's answer came before the tool that ran inside its span. Bedrock's history had each call twice.

**Cause.** A model's answer was shown at its span's start. A call that a message has both among its parts and in `tool_calls` was read twice.

**Fix.** An answer that asks for no tool waits for the spans inside its own. A listed call is left out if the same message has it as a part.

**Cost.** None.

**Test.** `each_run_of_a_tool_is_there_once_and_as_it_was` in `crates/tidewrack/tests/contract/transcripts.rs`.
