# Bug 422: The page lost annotations

**Found by** a model tester, in a browser.

**How it showed.** Of two saves in an outage the older stood. A double click removed two. Waiting saves and drafts vanished.

**Cause.** Each save had its own loop of retries, which ended with the view, and any success reset the form.

**Fix.** `unsaved.js` has one queue and the drafts, for as long as the key lasts. Saves name a revision, so a late try undoes nothing. A banner tells of what waits, what failed out of sight and what went with the key, and the browser asks before the tab closes. Remove ignores a second click.

**What is left.** Two tabs have two queues.

**Cost.** A save can take one more request.

**Test.** The four tests of `web/test/annotating.test.js`, each seen to fail without the fix.
