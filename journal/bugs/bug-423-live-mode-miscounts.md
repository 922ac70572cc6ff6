# Bug 423: The live mode skipped, repeated and miscounted

**Found by** a model tester, in a browser.

**How it showed.** It showed 30 spans of a burst and two cards for a replaced span, and the total included new spans.

**Cause.** It asked for 30, kept no record of its cards, and counted on a later snapshot.

**Fix.** It asks for all 300 that it keeps, and offers a new search beyond those. Each span or trace has one card. Counts and tables are `at` the hits' snapshot.

**What is left.** A replaced span that has no card counts as new, and the page says so.

**Cost.** Larger replies in a burst.

**Test.** In `web/test/screens.test.js`, each seen to fail without the fix: the three on what the live mode shows, and `the total and the new spans add up`.
