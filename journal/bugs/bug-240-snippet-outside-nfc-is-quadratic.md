# Bug 240: The snippet of a long run outside NFC took quadratic time

**Found by** a model tester, on real processes.

**How it showed.** A value of U+16D67, 16,000 times U+16D68 and `。接続`, and a search for `接続`, took 17 CPU-seconds in one step, 3 of 3. In NFC it took under 30 ms. The fix of [bug 190](bug-190-marks-differ-from-matches.md) made it, so no release has it.

**Cause.** `source_of` (`spans/src/text/normal.rs`) maps a match in normalised text back to the text as it was sent. It normalised a growing stretch until the result was the next part of the whole.
In NFC each of these vowel signs gives half of itself to the one before, so that never happened, and the run was normalised again for each character.

**Fix.** It normalises nothing. A text and its NFC decompose to the same characters, and only marks change places. So it walks both once, counts decomposed characters, and may cut before
anything but a mark where the counts are equal. That is linear in every script.

**Cost.** None.

**Tests.** `a_hit_after_a_long_run_outside_nfc_is_answered` in `faults/test_long_searches.py` got no answer in 60 s before the fix. The crate's `a_match_after_a_long_run_outside_nfc_is_found_in_linear_time`
tries five kinds of run, and `a_source_lies_between_the_nearest_cuts_that_change_nothing` compares the places with those that the normaliser gives.
