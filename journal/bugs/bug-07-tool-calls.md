# Bug 7: `@tool` missed calls

**Found by** a model tester, by reading the manual. `@tool:send_money` found none of three calls that were JSON text in `body.message`,
`message.content` and `message.tool_calls` of a `gen_ai.choice`. Numbered keys such as `message.tool_calls.0.function.name` were missed too, and so were calls nested over 16 deep.

**Cause.** The rule for `gen_ai.choice` compared the field's name exactly, where the manual covers the fields below it. Field names and JSON had
separate rules for what is a call. The reader of JSON read its text again at each level, and so stopped at 16. The oracle had been written after the code, and shared the first two mistakes.

**Fix** (`spans/src/query/calls.rs`, `mixed.rs`). One rule gives a value its role, from the parts of its field's name and then from the members in its JSON; a
number stands for an element of a list. The reader has a stack, takes linear time and can pause at each token. The rules apply when a span is searched, so they hold for all stored spans.

Reading the oracle's rules from the manual showed one more difference. The calls in a `gen_ai.choice` belong to `@tool` in any span, but `@tool:=` missed their names in a tool's span.

**The fix made reading slower**, as a model tester found: with a step for each token, 60 MB of small numbers took 2.1-3.7 s instead of 0.5-0.9 s, and
so met the 429s of bug 79. A step now passes over 64 KiB of an array's numbers and strings (`spans/tests/calls.rs`). Brackets and members still take a step each.

**Cost.** More fields of a `gen_ai.choice` are read as JSON. They were decoded and searched for `@output` already.

**Test.** `contract`: `tools::tool_finds_calls_at_any_depth_of_an_answer`, for the product and the oracle. It found one span of eight before.
