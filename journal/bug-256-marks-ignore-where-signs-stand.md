# Bug 256: The page marked places that had a match's signs elsewhere

**Found by** a model developer, in Chromium.

**How it showed.** In an array of ones with one `-1`, `REGEX("(1,){190}-1")` marked about 60 elements that the search had not matched.

**Cause.** `web/page/marks.js` finds a match by its words, and then compared its signs as one string, without the words between them. So any 191 elements with the `-1` among them passed.

**Fix.** It compares letters and signs together, which gives each sign its place. Overlapping places still share one reading of the text, so [bug 243](bug-243-page-freezes-on-repeats.md) stays fixed.

`REGEX("1,1,-")` had a related fault. The readable view puts a line break and a bullet before the last sign, so the true place lacked it and a false one had it.
If no place has a match's spelling, the whole gaps at its ends are now compared too.

**Cost.** Where places overlap many times over, the page holds a copy of the text without its layout. A match that starts or ends with a sign may have its places compared twice.

**Tests.** "… marks only the place that has its sign where the match has it" in `web/test/marks.test.js`, for four patterns. All failed before the fix.

## What is left

Of a match of over 800 characters, the node gives only the ends. The page marks from each place that looks like its start to the next that looks like its end.
So `REGEX("(1,){500}-1")` after 600 ones marks ones before the match too. The reply does not say which start is the true one, and taking the last would cut short a match that repeats its own start.
The node would have to give the match's length in a unit that all views share, such as words. That changes the API, and was not tried.
"a match of over 800 characters among repeats is marked from its own start" is expected to fail.
