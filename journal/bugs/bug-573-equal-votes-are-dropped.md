# Bug 573: a transcript had one of three equal votes

A model tester found it, also with LangChain's named runs. Three judges asked one model the same at once, with no response id. The fix of bug 520 had left it.

**Cause.** A like call beside another was taken for a second instrumentation's if its span had another name.

**Fix** (`transcript/history.rs`). As in counts, two spans are one call by the response's id, or as parent and child. A transcript also has their whole texts and their scopes, so it knows one more case: equal requests and answers from two scopes with different names.

**Not chosen.** Spans with one parent are two calls: judges that each have a chain around them would still be dropped.

**Cost.** Two instrumentations under one scope, with no id and side by side, have their answers twice, as counts have their calls. Two equal votes at once through two differently traced SDKs are shown as one.

**Test.** `equal_votes_are_all_there_unless_two_instrumentations_record_one` in `crates/tidewrack/tests/contract/transcripts.rs`. The twins in `conversations.rs` had no scopes, so nothing told them from votes. They now have two.
`equal_votes_through_two_sdks_are_both_there` in `transcripts.rs` shows what is left, and is expected to fail.
