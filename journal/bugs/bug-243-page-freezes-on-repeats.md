# Bug 243: The page froze on a value with many repeats

**Found by** a model tester, on real processes.

**How it showed.** An array of 400,000 ones, and phrases of 20 to 260 ones, took 3 to 17 s to open. It took 1 s before the fix of [bug 190](bug-190-marks-differ-from-matches.md), so no release has it.

**Cause.** `web/page/marks.js` read the signs of every place that has the match's words, and only then kept the first 1,000. The places overlap, so the work was their number times the phrase's length.

**Fix.** It stops at 1,000. That does not help where nearly all places have other signs, as for a `-1` after 300,000 ones. So once the places that were read come to the text's length,
the signs between all its words are listed once, and only a place's edges are read. A cap on the work would have lost such a match.

**Cost.** One number for each word of a text in which places overlap that much.

**Tests.** "a long match takes little longer to mark than a short one" in `web/test/marks.test.js`, for both cases. They took 12 and 18 s of the page's thread before the fix.
