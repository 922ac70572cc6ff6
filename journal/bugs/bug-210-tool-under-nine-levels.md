# Bug 210: At nine levels of escapes, `@tool` depended on the prose beside the call

**Found by** a model tester, as a miss: `@tool:word` did not find a word under nine levels of JSON escapes.

**How it showed.** The miss breaks no promise. A value has four levels decoded and four more in its second reading, and a plain word is missed at nine too.
But the same call was a hit if the prose beside it had the word.

**Cause.** A call's arguments were taken out of the JSON, which decodes one level, and then read as a value of their own, with eight more. The guard asks the index, which has eight in all.
The harness's oracle counted nine too.

**Fix.** Such a string has one level fewer left (`Mode::of_inner`), so it reads as it does in its value. Nine levels for all would have changed the tokens of stored segments.

**Test.** `tool_decodes_as_many_levels_of_escapes_as_a_word_whatever_prose_is_beside_the_call` in `tidewrack/tests/contract/tools.rs`.
