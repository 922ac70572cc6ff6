# Bug 391: a pause lifted a limit, and a cut link doubled one

A model tester found it. A node that was paused while a limit was set admitted 49 MB where 0.72 were allowed. With one link cut, teams got 199% of theirs.

**Cause.** A node trusted a copy of the limits of any age. One that could not reach the node that counts chose another.

**Fix.** A copy is trusted for 3 s, and a change waits that long if some node has not heard of it (`views/controls.rs`). The node that counts follows from the roster alone, and calls go round a broken link (`members/detour.rs`).

**Cost.** An idle node's first request waits for one query, or 200 ms at most. Setting a limit takes 3 s while a node is down.

**What is left.** While the first ledger group does not answer, a node goes by its last copy. Nodes of 0.3.0 pass no call on.

**Test.** `a_node_that_has_missed_the_news_of_a_limit_holds_to_it` and `both_ends_of_a_broken_link_count_against_one_limit` in the simulation's `administration/access.rs`.

`…_while_the_first_group_is_down` shows what is left, and is expected to fail.
