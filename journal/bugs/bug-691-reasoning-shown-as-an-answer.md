# Bug 691: a transcript showed a model's reasoning as its answer

A model tester found it with LiteLLM, Agno, Gemini and Bedrock. A later call's history could add the same text again as `thinking`.

**Cause.** Three marks were not read: OpenInference's `message_content.type`, Gemini's `thought` and Bedrock's `reasoningContent`.

**Fix** (`transcript/sides.rs`, `messages.rs`). Such a part of a model's message is `thinking`. In anyone else's message the mark changes nothing.

**Not changed.** OpenLLMetry writes such parts of Bedrock and LangChain as JSON inside a text part. They are shown as that text, since a model could have written it.

**Test.** `what_a_model_only_thought_is_no_answer` in `crates/tidewrack/tests/contract/transcripts.rs`.
