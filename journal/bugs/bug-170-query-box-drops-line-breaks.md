# Bug 170: the page's query box dropped line breaks

**Found by** a model tester, in Chromium.

**How it showed.** After a click on the count of a value with a line break, changing a menu gave "No spans".

**Cause.** The form is filled from the address and read back, and a text input strips line breaks. A menu likewise lost a value that is not among its choices, such as `since=30`.

**Fix.** The box shows each break as a sign that the query does not have, usually `␊` or `␍`, and `main.js` turns it back. The query language has no escape that could stand for one in `=`.
A menu that shows nothing leaves its part of the address alone.

**Test.** "a query keeps its line breaks…" in `web/test/marks.test.js`.
