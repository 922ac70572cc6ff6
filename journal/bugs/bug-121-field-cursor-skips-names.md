# Bug 121: The cursor of MCP's `list_fields` skipped names

Found by a model tester, in the fix for [bug 104](bug-104-pages-of-two-copies.md).

**How it showed.** With names of 200 control characters, following the cursor gave 16 of 22.

**Cause.** The cursor was made from the next name as it was clipped for the reply. Such a name is clipped within the 256 bytes that a cursor has, and the mark of the cut sorts after the real name.

**Fix.** The cursor goes by the start of each real name (`tidewrack/src/api/mcp/tools.rs`). The other cursors of MCP are made before anything is clipped, or from places.

**Cost.** A copy of each name's start while a page is made.

**Test.** `the_cursor_of_fields_passes_no_name_of_control_characters` in `faults/test_mcp.py`.
