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
tester's scripts. But at least three scenarios of the simulation failed with it, two in `losses/strays.rs` and one in `outages.rs`. They
may depend on who is elected under their seed, which the change shifts. That was not confirmed, so those failures are unexplained.

**Fix** (`bucket/endpoints.rs`). A check claims no list of several URLs until the cluster has formed. Nothing changes for one URL.

**Open.** So a founder with only the first URL still claims it alone.

**Tests** in `faults/test_stores.py`: `two_founders_with_a_mistyped_store_list_…` and `the_mistyped_store_list_of_the_first_founder_…`. `the_store_list_of_a_founder_that_lacks_the_second_url_…` is expected to fail.
The setup of the unit tests' `watched` now agrees on its list as a founder does.
