# Bug 579: a structured answer that looked like a message lost members

A model tester found it. An `output.value` of `{"type": "ai", "content": "Paid", "score": 0.93}` was shown as "Paid" alone. So was Strands' `{"text": "Paid", "reason": …}`.

**Cause.** It was read as a message, whose further members were taken for an SDK's own.

**Fix** (`transcript/messages.rs`, `sides.rs`). An answer with a text and further members is shown whole, unless it has a list of parts or a member that marks an SDK's record, such as `additional_kwargs` or `refusal`.
In Strands' events a message is a list, so an object without a role is data.

**Not chosen.** Showing the whole JSON for any unknown member. LangChain's and the providers' messages have many, and each release adds some.

**Cost.** The message of an SDK that has none of those marks is shown as JSON, and once more from a later call's history. None of the real traces that were at hand has one.

**Left.** Beside such a mark, or around a whole message, further members are still left out. They can't be told from those that an SDK adds.

**Tests.** `an_answer_that_looks_like_a_message_keeps_its_members` and `a_structured_answer_of_strands_keeps_its_members` in `crates/tidewrack/tests/contract/transcripts.rs`. `an_answer_keeps_its_members_beside_one_of_an_sdk` there is expected to fail.
