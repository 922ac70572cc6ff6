# Bug 634: MCP saved the number 1.0 as the integer 1

A model tester found it. The same score through MCP and through the command was two values in `count_by`.

**Cause.** Whole doubles become integers in all arguments, for clients that send a limit as `20.0`.

**Fix** (`api/mcp/tools.rs`). An annotation's `number` is left as it was sent.

**Test.** `a_model_annotates_with_a_key_that_may_and_follows_new_spans` in `crates/tidewrack/tests/contract/annotations.rs`.
