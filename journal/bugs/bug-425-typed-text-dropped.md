# Bug 425: A table or the live mode used the old query

**Found by** a model tester, in a browser.

**How it showed.** Text that was typed without Enter was dropped.

**Cause.** Each control made its link from the old address.

**Fix.** They all search for what is in every box (`searchWith`).

**Cost.** None.

**Test.** In `web/test/screens.test.js`, each seen to fail without the fix: `a table is made for the query that is typed` and `the live mode is for all that is typed`.
