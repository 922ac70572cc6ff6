# Bug 699: `@tool.name=pay` found nothing, with no hint

A model tester found it.

**Cause.** Only a comparison with a number is refused without its colon. Any other is a word.

**Fix** (`api/hints/evident.rs`). Such a word outside quotes always gets a hint with the query that was meant. `!=` becomes `NOT`.

**Not chosen.** A 400 would refuse searches that work today, for text such as `@click=submit`. So the word is still searched as a word.

**Test.** `an_equality_without_its_colon_gets_a_hint` in `crates/tidewrack/tests/contract/hints.rs`.
