# Bug 630: a count that stopped comparing had no hint, though it had found pairs

A model tester found it. Of 60,000 calls the newest 100 and the oldest 5,000 were recorded twice. The count was 65,000, with no hint.

**Cause.** Among over 50,000 matches, any page without pairs ended the comparison as if it were whole.

**Fix** (`read/repeats/mod.rs`). Only a first page does. The count itself is still too high, which is [bug 358](bug-358-calls-recorded-twice.md).

**Test.** `calls_without_pairs_are_judged_without_the_rest_of_their_run` in `crates/tidewrack/tests/contract/calls.rs`.
