# Bug 243: The page freezes on a value with many repeats

**Found by** a model tester, on real processes.

**How it showed.** An array of 400,000 ones, and phrases of 20 to 260 ones. It took 1 s before the fix of [bug 190](bug-190-marks-differ-from-matches.md).

**Cause.** `findAll` in `web/page/marks.js` runs `hasItsSigns` on every place before it keeps the first 1,000.

**Open.** No fix was tried yet, and it has no test. A sketch: stop at 1,000.
