# Bug 700: a follower across teams repeated a hit after its cursor had expired

A model tester found it in the fix of [bug 610](bug-610-follower-needs-a-temporary-folder.md), before any release.

**Cause.** Several teams may have a span with the same ids and start. Of the last such position, only the last team was remembered as printed.

**Fix** (`cli/printed.rs`). It remembers all the teams that it has had there, also over several pages. So it does not depend on their order.

**Test.** `a_follower_across_teams_repeats_no_hit_that_several_teams_have` in `crates/tidewrack/tests/cli/export.rs`.
