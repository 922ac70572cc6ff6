# Bug 350: MCP's `list_annotations` missed annotations between pages

A model tester found it. An agent that removed what it had dealt with never saw 159 of 400.

**Cause.** The next page was a count from the start of a new snapshot.

**Fix.** A page has a `next_cursor`, with the first page's snapshot and the last key. `next` tells the model to use it.

**What is left.** `skip` and `next_skip` stay for programs that use them, and still count in the newest snapshot.

**Test.** `pages_of_annotations_in_mcp_are_of_one_snapshot_with_either_key` in `tidewrack/tests/contract/instants/pieces.rs`.
