# Bug 696: a transcript said that the user wrote Gemini's system instruction

A model tester found it with `google-genai` under OpenInference.

**Cause.** The client gives a `system_instruction` the role `user`, and an object's role went before the member that holds it.

**Fix** (`transcript/messages.rs`). A lone object that is a request's instruction stays `system`. The items of a list keep their roles, since OpenAI's `instructions` may be messages of anyone.

**Test.** `a_system_instruction_of_gemini_is_not_the_users` in `crates/tidewrack/tests/contract/transcripts.rs`.
