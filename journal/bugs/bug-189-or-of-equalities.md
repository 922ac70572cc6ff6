# Bug 189: an `OR` of equalities cost branches times matches

**Found by** a model tester.

**How it showed.** On 50,000 small spans with five tags each, a count of 700 `@tags:=…` branches got the final 400 after 60 s. The same list as words took under a second.

**Cause.** A leaf that compares whole values started unsure of every row and origin. Each row that any branch might match was then compared with the text of every branch.

**Fix.** Once the postings are read, such a leaf stays unsure only of the owners that may hold its own words (`guard_rows` and `guard_origins` in `findings.rs`). The leaf stands in an `AND`
with those words, so no answer changes. The rows of inspections and unlisted doubles are cut down in the same place.

**Cost.** One pass over a wave's bitmap for each such leaf. The count takes 7 s on a busy machine, still ten times what the words take. The likely reason, not profiled, is that each branch unpacks its own blocks of text.
A text without any word has no guard, and is still tried on every candidate.

**A failed attempt.** `whole_values_are_compared_together_after_reading_ahead` relied on the waste: no span had its text's words. A first replacement began every value with those words, and passed even with that test's own
bug put back, since checking the words fetched the same blocks. Now the words are in a value of their own, and that bug fails it with 19 rounds against 4.

**Test.** `a_branch_of_equalities_is_tried_only_on_the_owners_of_its_own_words` in `index/tests/index/narrowing.rs` checks the answers by brute force and counts pauses: at most 145, and 2,931 to 26,032 without the fix.
