# Bug 76: the page showed the wrong event, marked what did not match, and changed numbers

**Found by** a model tester, in Chromium.

**How it showed.** For `TRACE("ignore previous" THEN @tool:=send_money)` a hit showed the payment from before the injection. `REGEX("ERROR")` marked "error",
`>500` marked 19, and `1.10` inside JSON became `1.1`.

**Cause.** The page decided for itself. It asked for the oldest span of each side of `THEN` separately, matched with the browser's patterns, marked every number of a compared field,
and parsed numbers as doubles.

**Fix.**
- `evidence.js` asks for the second side only after the first one's start, and shows nothing of a false `TRACE`. A span is marked only for the queries that it is a hit of.
- A new route lists a span's matches, found by the code that searches use (`api/matches.rs`). `marks.js` finds each again by its words and those around it, since the views differ from the node's reading in escapes and layout.
- `messages.js` keeps every number's digits, and repeated or numeric keys in their order.

Offsets in snippets were the first idea. But a hit has at most three snippets, one for each condition, and none for `=` or a comparison.

**Cost.** With a field or a pattern in the query, each hit that is shown costs one read of its span. A span opens one request later.
Text in the same field with the same words as a match, and the same 40 characters of words on each side, is marked too.

**Tests.** `web/test/marks.test.js`, and `contract/matches.rs`.
