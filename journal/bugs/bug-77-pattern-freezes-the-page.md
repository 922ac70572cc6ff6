# Bug 77: a pattern froze the page

**Found by** a model tester, in Chromium.

**How it showed.** Under `REGEX(".*AssertionError.*")`, opening a span of 339 kB without a match froze the tab for 45 s.

**Cause.** The page ran the pattern in the browser, which backtracks. A guard let up to four stars through, and one is enough for quadratic time.

**Fix.** The browser runs no user's pattern. The node lists the matches, as described for [bug 76](bug-76-page-shows-wrong-event.md), which also has the cost.

**Test.** `a pattern that starts with .* does not freeze the tab`, in `web/test/marks.test.js`.
