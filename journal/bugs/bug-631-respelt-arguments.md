# Bug 631: a transcript had a call twice if its SDK respelt the arguments

A model tester found it, with Vercel's AI SDK. The model wrote `19.90`, or members in another order than the tool's schema, and the tool's span had the parsed form.

**Cause.** Numbers were compared as spelt, and members in their order.

**Fix** (`transcript/gist.rs`). Zeros at the end of a fraction don't count, nor does the order of up to 1,024 members, down to a depth of 16. Members of one name keep their order.

**Test.** `a_call_is_there_once_if_its_arguments_are_only_spelt_otherwise` in `crates/tidewrack/tests/contract/transcripts.rs`.
