# Bug 492: A group had no leader after a loss that it should have borne

**Found by** seed 2020 of `random_seeds_keep_every_promise_as_the_cluster_changes`, one of 500 new seeds at commit `67f5e32d`. It was not tried on real processes.

**How it shows.** Three of nine nodes lose their disks and return, n1 and n4 among them. Eight seconds later four of ten are lost, the voters n0 and n3 among them. Group 0 then has no leader for good: n1 and n2 know the voters n0 to n3, and n4 knows itself as a fifth.

**Cause.** Not traced. It looks as if n4 counted as ready while it had no seat. It is not known whether 0.3.0 does the same, or whether commit `c4ebffc7`, which changed how a member is admitted, brought it.

**Open,** with no test that is expected to fail.
