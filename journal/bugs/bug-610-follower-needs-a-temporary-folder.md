# Bug 610: `search --follow` failed without a temporary folder

A model tester found it in the fix of bug 571, before any release. In the chart's pods, whose root is read-only, a burst of over one page ended the command before it printed anything. Elsewhere a backlog of 300,000 hits showed nothing for 11 s.

**Cause.** That fix read a whole burst into a temporary file, so that a slow reader could not outlast the cursor.

**Fix** (`cli/search.rs`). That part is undone: each page is printed as it comes.

**The slow reader** (`cli/printed.rs`). After a 410 the command reads the burst again in a newer snapshot. It leaves out the hits up to the last one that it printed, unless a further search shows that they were saved since.
A queue in memory would only have moved the limit.

**Cost.** Each such 410 reads the printed part of the burst once more. One that comes before any further hit still ends the command.

**Tests.** `a_follower_prints_a_burst_of_several_pages_in_order_without_a_temporary_folder` and `a_follower_whose_cursors_expire_prints_each_hit_once` in `crates/tidewrack/tests/cli/export.rs`.
