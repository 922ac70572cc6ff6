# Bug 427: The page froze, or trapped its user

**Found by** a model tester, in a browser.

**How it showed.** Six live tabs froze a seventh, the banner was 25 s late, and a malformed field took its own box away.

**Cause.** Each live tab held one of the browser's six connections for 25 s. The box was drawn only after a success.

**Fix.** The live mode asks once a second and does not wait at the node. Tabs can't share one wait by a Web Lock, which plain HTTP lacks. A failed search keeps the box.

**Cost.** An idle live tab makes a search each second, which counts toward its team's limit and is logged.

**Test.** In `web/test/screens.test.js`, each seen to fail without the fix: `six live tabs leave connections for a seventh` and `the box for a field outlasts a malformed one`. The banner's delay has no test of its own.
