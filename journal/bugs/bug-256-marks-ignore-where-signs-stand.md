# Bug 256: The page marked places that had a match's signs elsewhere

**Found by** a model developer, in Chromium.

**How it showed.** In an array of ones with one `-1`, `REGEX("(1,){190}-1")` marked about 60 elements that the search had not matched.

**Cause.** `web/page/marks.js` finds a match by its words, and then compared its signs as one string, without the words between them. So any 191 elements with the `-1` among them passed.

**Fix.** It compares letters and signs together, which gives each sign its place. Overlapping places still share one reading of the text, so [bug 243](bug-243-page-freezes-on-repeats.md) stays fixed.

`REGEX("1,1,-")` had a related fault. The readable view puts a line break and a bullet before the last sign, so the true place lacked it and a false one had it.
If no place has a match's spelling, the whole gaps at its ends are now compared too.

**Cost.** Where places overlap many times over, the page holds a copy of the text without its layout. A match that starts or ends with a sign may have its places compared twice.

**Tests.** "… marks only the place that has its sign where the match has it" in `web/test/marks.test.js`, for four patterns. All failed before the fix.

## Matches of over 800 characters

Of those the node gave only the ends, and the page marked from each place that looked like the start to the next that looked like the end.
So `REGEX("(1,){500}-1")` after 600 ones marked ones before the match too.

| Option | Why not |
|---|---|
| The match's length in words | It was the plan. But `(1,){450}-(1,){450}` has ends that fit in thousands of places at the right distance, and `あ{900}い` lies inside one run of letters |
| Offsets in bytes | They are of the node's reading, and each view has other spacing and escapes |
| The whole match | It may have 64 MiB |
| Chosen: how many letters come before its start and its end | Every view keeps a value's letters in order. The page counts to the place, and checks that the ends are there |

For a message of a conversation, the page subtracts the letters before that message. In a tool call the node counts from the member's start, so there only the length helps, and a
match whose ends both repeat may still be marked in more than one place. The count is written twice, in `api/matches.rs` and in `marks.js`. If they ever differ, the check fails and the page goes by the ends.

**Tests.** "a match of over 800 characters among repeats is marked exactly", in eight forms and both views. All failed before.
