# Bug 495: a full second URL stopped `accept-loss` on several nodes

**Found by** a model tester, on real processes.

**How it showed.** With two survivors the command failed. So it did with one, if the URL refused deletions too.

**Cause.** The fix of [bug 490](bug-490-full-second-url.md) missed the tokens, and the roll call's deletions.

**Fix.** `accept-loss` offers its tokens, and tells the other nodes where none could be put. The roll call passes over another endpoint that refuses deletions. An offer ends after 3 s if the endpoint answers reads and refuses writes.

**Cost.** Nothing shows that the nodes have the same copy of such a URL.

**Test.** `faults/scripts/full_second_url_stops_a_loss_with_two_survivors.py`.

**Left.** A survivor of 0.3.0 looks at every endpoint, so the command is refused until that node runs this release. That release can't be changed, and to pass over its answer would let in a node whose bucket is a copy.

**What is left** shows in `faults/scripts/full_second_url_stops_a_loss_with_a_survivor_of_the_last_release.py`, which is expected to fail.
