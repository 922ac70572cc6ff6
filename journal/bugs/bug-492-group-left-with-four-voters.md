# Bug 492: A group had no leader after a loss that it should have borne

**Found by** seed 2020 of `random_seeds_keep_every_promise_as_the_cluster_changes`, one of 500 new seeds at commit `67f5e32d`. It was not tried on real processes.

**How it showed.** Three of nine nodes lose their disks and return, n1 and n4 among them. Eight seconds later four of ten are lost, the voters n0 and n3 among them. Group 0 then has no leader for good: n1 and n2 know the voters n0 to n3, and n4 knows itself as a fifth.

**Cause.** The cluster had five founders and `--replicas 3`, so its groups shed two voters, one at a time. Of four voters in three zones, one zone always has two. That zone was lost in between. Release 0.3.0 has the same code.

**Wrong guesses.** Neither n4's empty disk nor the change to how members are admitted had a part in it.

**Fix** (`members/voters.rs`). A group sheds two voters in one change where a zone would have half of those in between.

**Test.** `a_group_that_sheds_its_founders_…` in that file.
