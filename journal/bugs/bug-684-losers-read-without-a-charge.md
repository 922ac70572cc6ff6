# Bug 684: A seal read its losers' records without a charge

**Found by** CI. `many_keys` of the `reservations` tests failed once, so ten copies of those tests were run on eight cores. In two of them `a_giant_map` failed.

**How it showed.** The flush after a resent span of 5 MB left three nodes with 22 to 25 MiB beyond their reservations, where the test allows 24.

**Cause.** To tell a resend from a loser, the third fix of [bug 443](bug-443-loser-of-a-lost-version.md) unpacks the record. That took 13 MiB, which nothing counted. No release has it.
Idle nodes had also grown from 6 MiB to over 9, partly since each kept `/openapi.json` as a tree.

**Fix** (`worker/losers.rs`). The record is charged while it is read. A node keeps only the text of `/openapi.json`.

**Result.** In twenty runs on sixteen cores, the highest figure of any request was 17 MiB.

**Wrong guesses.** For `many_keys` I suspected the reading back of journals, and their erasure. Its one peak of 14 MiB never came again in 88 runs, so its cause is not known.
It came in the seconds in which sealed tails are dropped, which [the meter could misread](../changed-tests.md#the-meter-of-reservations).

**Test.** `a_giant_map`, unchanged. It shows the bug only by chance.
