# The history check fails on a late refusal

**Problem.** Promise 4 gives a refusal 5 s. On real processes the check only printed that figure, because a busy machine must not fail CI.

**The rule** is `Timely`, in `check/timely.rs`. It covers small writes, reads, counts, deletions and annotations, and not administrative routes.

| The node | Is late if |
|---|---|
| Had no majority when the request was sent | It kept the request for over 5 s of the fault, whatever it answered in the end |
| Is any other | Its 503 came after over 8 s. Progress moves a deadline up to 3 s ahead, and a client can't see progress |
| Was paused, or met `starve-cpu`, `slow-disk`, `lag-and-wipe` or `throttle-store` | Never |

**The machine's lags** are taken off. Five times a second the check records the longest that any thread of its own or of a node has waited for a core, by Linux's `schedstat`, or that it has itself overslept or waited for an `fsync`.

| Not taken | Why |
|---|---|
| Only the check's own stalls | The kernel favours a thread that mostly sleeps, so that one is on time while a node's workers wait |
| The sum over all threads | It grows with their number, and would excuse much on a quiet machine |

**What it misses.** Beside other work the lags were an eighth to two thirds of the time, so a refusal had to take about 6 to 14 s to be blamed. The report gives their sum. The simulation asserts the 5 s whatever the load.

**Tests.** Three in `check/tests.rs` plant late refusals, each beside the nearest history that is on time. `a_node_without_a_majority_refuses_in_time` cuts a real node off for 8 s.
