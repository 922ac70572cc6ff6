# Bug 629: a transcript showed a tool's empty result as the user's message

A model tester found it, with a tool of pydantic-ai that returns `None`. No release has it.

**Cause.** The part had a name and no result, so it was not understood, and was shown as JSON under its message's role.

**Fix** (`transcript/messages.rs`, `gist.rs`). Inside a message it is an empty result, which equals `null`. At first that also took a router's answer `{"type": "tool", "name": …}` for one, as a model tester showed.

**Test.** `a_part_without_its_result_is_no_message_of_the_user` in `crates/tidewrack/tests/contract/transcripts.rs`.
