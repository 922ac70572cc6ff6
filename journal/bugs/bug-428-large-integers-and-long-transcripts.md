# Bug 428: Large integers changed, and a transcript skipped or closed

**Found by** a model tester, in a browser.

**How it showed.** A download had a string for 2^53 + 1, and a chart a rounded number. A transcript had two buttons for more, and a span replaced it unasked.

**Cause.** The parser forgot which strings had been numbers. Pages of the reply and of the view were independent. Late marks and arrow keys opened the chosen span.

**Fix.** The parser remembers, and charts keep each value's text. A transcript has one button, and only a choice closes it. A download runs once, and outlasts its search.

**Cost.** None.

**Test.** In `web/test/screens.test.js`, each seen to fail without the fix: the two on large integers, and `a long transcript stays open, and has one way on`.
