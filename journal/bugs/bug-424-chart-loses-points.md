# Bug 424: A chart's lines lost their low points

**Found by** a model tester, in a browser.

**How it showed.** Beside 150 other groups, a line had only its spikes.

**Cause.** Groups that get no line took the 10,000 rows.

**Fix.** If the rows are cut, each line is asked for with its keys as conditions.

**What is left.** A key that no query can name, such as a cut text, narrows nothing. The chart then says that it is cut.

**Cost.** Up to six more searches for such a chart.

**Test.** In `web/test/screens.test.js`, each seen to fail without the fix: `a line has all its points beside many other groups`.
