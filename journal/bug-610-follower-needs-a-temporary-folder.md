# Bug 610: `search --follow` failed without a temporary folder

A model tester found it in the fix of bug 571, before any release. In the chart's pods, whose root is read-only, a burst of over one page ended the command before it printed anything. Elsewhere a backlog of 300,000 hits showed nothing for 11 s.

**Cause.** That fix read a whole burst into a temporary file, so that a slow reader could not outlast the cursor.

**Fix** (`cli/search.rs`). That part is undone: each page is printed as it comes.

**Left.** As in 0.3.0, the command can end with a 410 if its reader takes over ten minutes for one burst. No test waits that long.

**Test.** `a_follower_prints_a_burst_of_several_pages_in_order_without_a_temporary_folder` in `crates/tidewrack/tests/cli/export.rs`.
