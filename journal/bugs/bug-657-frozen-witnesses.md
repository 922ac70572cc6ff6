# Bug 657: Nodes that had both stood still vouched for each other

**Found by** a model tester, on real processes. The first fix of [bug 543](bug-543-fast-clock-of-a-peer-refuses.md) caused it.

**How it showed.** Two of five nodes freeze together with their clocks, or two of three in turn. Writes that were given up meanwhile then undo ten of ten later versions.

**Cause.** One witness that had counted no more than the node overruled all others, though it had lost as much time.

**Fix** (`write/standstill.rs`). The largest gap counts. A request needs the answers of a majority of the root's voters, and waits 200 ms more for any others that aren't suspected. If that was in vain, that witness is not waited for in the next 5 s.

**Failed attempt.** I first let a majority overrule. That mends the pair of five, but two of three that freeze in turn are a majority.
Then every comparison waited the 200 ms. Another tester showed that one node with slow links made contended updates 20 times slower on the others, and got some refused.
One flag for all witnesses came next, but the first freeze would set it, and the sound witness would be passed over in the second.

**Cost.** While a witness is slow, updates with an equal end wait 200 ms for it once in 5 s. Its word is missing meanwhile, which matters only if the others have both frozen: a third fault. After an `accept-loss` that leaves a minority of the root's voters, such updates are refused for about 2.5 s. The start of a slew refuses updates once, which is what is left of bug 543.

**Tests.** `two_nodes_that_freeze_together_…`, `a_slow_witness_is_seldom_waited_for` and `one_witness_that_has_counted_more_…` in the simulation.
The tester's two scripts failed without the fix, and passed with it. CI leaves them out: on a loaded machine, their nodes with faked steady clocks often hung, with or without the fix. That was [the rig's fault](../changed-tests.md#tests-that-failed-by-chance-1).
`one_witness_that_has_counted_more_is_believed_though_it_is_slow` shows what is left, and is expected to fail. It passes if the wait is longer.
