# Bug 619: Updates that only waited in a long line were refused

**Found by** CI on a very busy machine, in `test_many_clients_can_update_one_span_with_equal_end_times`. The fix of [bug 544](bug-544-waiting-in-line-lets-a-write.md) brought it out.

**How it showed.** 32 clients update one span with equal ends. Once the line takes about 0.8 s, some get a 503 that says that they were held up.
With four busy loops on the cluster's two cores that was 78 of 351 writes, and none of 590 before that fix.

**Cause.** A place lapses when the group's clock is over 1,000 ms past its last try. That clock moves only with ticks, and a tick counts a sleep of a second, which on a real machine is 1,001 ms or more.
So each tick emptied the line, and it formed again in any order. Later requests then went ahead of earlier ones, which were rightly refused. Voters also forgot since when each had waited.
The unit tests tick by exactly 1,000 ms. Release 0.3.0 empties its lines too, but refuses nobody for it.

**Fix** (`ledger/account/turns.rs`). A tick counts for at most a second there, so a place goes only if it was not tried between two ticks. What a request may replace is decided as before.
Commands must apply as in 0.3.0 until the format is raised, so that rule holds once the group has its terms. Until then the leader proposes no tick of over a second, which has the same effect.

**Wrong guesses.** A full line (it has 256 places, and 32 is the number of spans in each), and a newcomer that passes it (its first proposal has seen nothing, so it lines up).

**Cost.** A place whose request is gone holds up others for one to two seconds, as was meant. It was up to one. A line that keeps its order also moves more slowly, by a fifth to a half in these runs.

Before the raise, the group's clock loses what its ticks take beyond a second.

**Left.** Such lines still get refusals while a node of 0.3.0 leads the group. So does a request that takes over 0.6 s to reach the ledger at all, or whose node stands still.
Beside 20 busy loops on two cores most writes still fail, where 12% did before the fix of bug 544.

**Tests.** `one_long_tick_takes_no_place_in_line_…`, whose last case is a tick of 0.3.0, and the fault test above.
A binary in which only the patience was longer refused none of 2,226 writes, of 64 clients or of 32 beside up to 10 busy loops. Without that it refused 9 to 48%.
In format 5, 64 clients had 8 of 1,003 writes refused before the leader's ticks were cut, and none of 843 after, in one run each.
