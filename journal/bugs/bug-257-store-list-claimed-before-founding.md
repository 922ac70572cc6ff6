# Bug 257: a founder's list of store URLs is adopted before the others have shown it

**Found by** a model tester, on real processes. It is [bug 54](bug-54-mistyped-second-store.md) again.

**How it showed.** Two of three founders had a typo in the second URL. They formed a cluster and sealed there. With the typo corrected
all nodes were ready, and teams got a 503 for flushed spans. If the one founder with the typo started first, the right list was refused
for good, on empty folders too.

**Cause.** A node's first check of its bucket claimed any unclaimed list, which was meant for upgrades. It relied on nothing checking the
bucket before the founders had agreed. But `anchor_clock`, added later, checked it as soon as the node started. That claim also used the
cluster's id in place of a random one, so the right and the mistyped URL got the same id, and both lists passed.

A founder with a single URL also skipped the agreement, so leaving the second URL out locked out the right list in the same way.

**Why the tests of bug 54 passed.** The unit test calls only `agree_as_founder`. The fault test accepts whichever list got in first, and
starts the one founder with the typo last.

**A failed attempt.** `endpoints::settle` claimed a list only once the cluster had formed, and with a random id. Founders showed the
number of their URLs along with their seeds, and `anchor_clock` waited until the cluster had formed. That passed the tests below and the
tester's scripts. But at least three scenarios of the simulation failed with it, two in `losses/strays.rs` and one in `outages.rs`.
The first fix therefore left a single URL alone, and a founder with only the first URL still claimed it.

**Why scenarios failed.** Every scenario has one URL, so the fix adds requests to every founding. That shifts the bucket's draws, the first leaders, and the phase of each periodic loop.
With the fix below four scenarios failed, not the same as before. Each was run under eight seeds, with the fix and without:

| Scenario | Failed without | With | What it depended on | Now |
|---|---|---|---|---|
| `a_request_of_very_many_spans_is_staged_…` | 2 | 4 | Whether a follower rests, and then gets many small records in one message | It allows that for one node. A large record would reach two |
| `a_restore_goes_on_without_segments_…` | 2 | 1 | Whether the leader buries a replaced copy before the flush's checkpoint | It plays both phases, and reads from the report which it got |
| `a_flush_is_refused_in_time_while_the_store_is_down` | 1 | 2 | Which of two watches fires first, and so what the refusal says | `flush` lets the watch of reads speak first |
| `a_node_on_a_copy_of_the_bucket_stands_aside` | 0 | 2 | Whether a node has deleted its token at the instant when it is ready | It waits for that one request |

So none showed a fault of the fix. The three of the first attempt passed this time, which fits the same cause; that attempt was not built again.

**Fix** (`bucket/endpoints.rs`). A check claims no list until the cluster has formed, and founders show their list even if it has one URL.

**Tests** in `faults/test_stores.py`: `two_founders_with_a_mistyped_store_list_…`, `the_mistyped_store_list_of_the_first_founder_…` and `the_store_list_of_a_founder_that_lacks_the_second_url_…`.
The setup of the unit tests' `watched` now agrees on its list as a founder does.
