# Bug 104: Following MCP's `next` missed fields, and joined two copies of a value

Found by a model tester.

## How it showed

A running span was replaced between two calls. `list_fields` and `list_values` each missed 5 fields that both copies had, and `read_value` gave "draft … final".

## Cause

`skip` and `offset` are places in whatever is newest.

## Fix

The three tools, and the two routes of values, give a cursor, and `next` says to use it. For values it has the copy's digest, and gets a 410 after a replacement. For fields it has the next name, so nothing shifts.

A cursor has only 256 bytes of a name. Among names that share more than that, it still counts.

## Cost

The span is hashed at each call.

## Test

`mcp::following_a_cursor_misses_no_field_and_joins_no_two_copies_of_a_span` in the contract tests.
