# Bug 188: MCP's `search` passed its budget, and cut the match out of snippets

Found by a model tester.

## How it showed

With `max_bytes` 4096 and `fields`, no snippet had its match. With a retention and a paused bucket, a search with `TRACE(...)` answered with 19,355 bytes for that budget.

## Cause

A long snippet kept its start, and its match is in the middle. The cursor held 500 trace ids, and subtracting its length from the budget wrapped around.

## Fix

The query's conditions are found again in a snippet that is too long, and it is cut around the match (`api/mcp/clip.rs`). Such cursors have been short since
[bug 166](bug-166-broad-trace-cursors.md). The subtraction is now checked too. `test_mcp_keeps_its_budget_beside_the_cursor_of_very_many_teams` reaches that check, and was not run without it.

## Cost

A search with such a snippet parses its query twice.

## Tests

`a_snippet_that_is_cut_keeps_its_match` and `a_match_that_fits_is_kept_wherever_it_is`.
