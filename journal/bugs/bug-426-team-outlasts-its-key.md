# Bug 426: A team's data outlasted its key on the page

**Found by** a model tester, in a browser.

**How it showed.** Back showed a revoked key's hits. Counted values stayed in the query box after Forget key.

**Cause.** A kept search made no request, and the address holds values.

**Fix.** A kept search has the key checked. Entries of the history carry an era, which ends when a key is forgotten or stops working, and those of an earlier era are cleared when shown. A refusal drops only the refused key.

**What is left.** Kept hits show until the check is answered. The browser's own list of visited addresses is out of reach.

**Cost.** One small read for each Back.

**Test.** In `web/test/screens.test.js`, each seen to fail without the fix: `a team's values go with its key` and `going back shows nothing of a revoked key`.
