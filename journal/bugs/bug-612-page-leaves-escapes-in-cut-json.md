# Bug 612: the page left escapes in JSON whose cut was marked

A model tester found it in the fix of bug 578, before any release. JSON that ended in `... [truncated]` kept its escapes, and a cut string with five million of them threw an error.

**Cause.** Any word outside a string made the text prose. The pattern for strings took stack for each escape.

**Fix** (`web/page/json.js`). An ellipsis or the word "truncated" near the end marks a cut. Strings are found without a pattern that nests.

**Left.** With other words after the cut, such as "(cut)", the text is shown as it was sent.

**Test.** `crates/tidewrack/web/test/json.test.js`.
