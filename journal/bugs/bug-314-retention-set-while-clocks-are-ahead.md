# Bug 314: A retention that was set while most clocks were ahead erased all spans

**Found by** a model tester, on real processes.

**How it showed.** Two clocks of three stepped 40 days ahead, and a retention went from 7 to 30 days. All of 100 spans of a minute ago were gone for good.

**Cause.** A new retention was dated by the wall clocks alone. The guard against jumps and the bucket's clock applied only to a cutoff that moved by itself.

**Fix** (`members/clocks.rs`). A retention that is no shorter never moves the cutoff ahead, and counts from the time that it has reached.
A first or shorter one, its preview and a new key across teams take the *vouched* time. There a jump counts only as far as the bucket confirms it.
What only the nodes' clocks vouch for, as when they started ahead, expires [on probation](bug-315-wrong-date-at-a-start.md).

**A failed attempt.** At first the bucket's clock overruled nodes that had started over 15 minutes ahead of it. A scenario whose bucket is behind showed that this one wrong clock then kept spans.

**Cost.** Those requests read the bucket's clock, at most every 30 s, and wait up to 1 s for it. Before format 6, setting the same retention again no longer makes a cutoff [catch up](bug-478-key-born-expired.md) after all clocks started behind; a restart does.

**Tests.** `no_retention_that_is_set_while_most_clocks_are_ahead_…` in the simulation's `retention/dates.rs`. `writes_are_kept_again_once_the_only_clock_is_put_right` used this bug to get a cutoff ahead. It now puts the bucket's clock ahead too, and asserts the same.
