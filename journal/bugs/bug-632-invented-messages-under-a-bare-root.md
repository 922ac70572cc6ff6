# Bug 632: a transcript invents messages under a root that has none (open)

A model tester found it. Under an HTTP request's span, a function that returns the question is shown as an answer, and one that gets the answer as the user. 0.3.0 has it too.

**Cause.** The rules of [bug 607](bug-607-transcript-invents-messages.md) hold only inside a span with messages. Any other span is a turn.

**Failed attempt.** A span that got the last answer and gave nothing else started no turn. And an answer that equalled its question was dropped if a model was asked that next.
That mended 273 of 5,338 generated conversations. But a second model tester showed that it hid a user's "Bye" after the agent's, and a translation of "Taxi" that a judge then got.
Those have the very same spans as the functions. Hiding what was said is the worse mistake, so both rules are undone.

**Tests.** `a_function_that_sends_the_answer_on_is_not_the_user` in `crates/tidewrack/tests/contract/transcripts.rs` is expected to fail.
`a_user_may_repeat_the_last_answer_in_a_span_of_any_name` and `an_answer_that_equals_its_question_is_there_if_a_judge_gets_it` there have the other side.

**Reversed after 0.4.0,** when [the model calls decide](../transcript-by-calls.md). A traced function that checks the question or sends the answer on is common, and made every such run wrong. It now adds nothing, and the first test passes.
The other side is kept for a span that says it is an agent, and for a trace without a model's call. The test of "Taxi" now has such a span.

**Still open.** In a trace with a model's call, a span of no kind loses an answer that equals its question, and a message that repeats the last answer. The text is still there once.
`an_answer_that_equals_its_question_is_there_in_a_span_of_no_kind` has the former input of that test, and is expected to fail.
