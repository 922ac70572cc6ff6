# Bug 695: a transcript had each result of Bedrock twice

A model tester found it with OpenTelemetry's instrumentation of botocore. Release 0.3.0 had it once.

**Cause.** That logs each result as a tool's message, and then the user's message that holds it. The records of a call are joined into its input, so both counted.

**Fix** (`transcript/history.rs`). A user's record loses the results that the tools' records right before it have, one for one.

**Test.** `a_result_is_there_once_if_the_record_of_the_users_message_has_it_again` in `crates/tidewrack/tests/contract/transcripts.rs`.
