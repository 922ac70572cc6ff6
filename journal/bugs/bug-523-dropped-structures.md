# Bug 523: a transcript dropped structured answers and results

A model tester found it. An answer `[{"id": "order-17"}]` had no entry, nor had a result with a member `input_schema`. The rewrite for bugs 351 to 354 had caused it.

**Cause.** The first was taken for an empty message, and the second for a tool on offer.

**Fix.** An item of a list is empty only with a role or a known type. An offer has a name, and only a schema's members.

**Cost.** An offer with unusual members is shown as a result.

**Test.** `data_with_the_members_of_a_message_or_a_schema_is_there` in `crates/tidewrack/tests/contract/transcripts.rs`.
