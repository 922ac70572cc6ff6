# Bug 41: One node in a crash loop kept voters from spreading over zones

**Found by** a model tester. A zone returned from a long outage while a node of another restarted every 3 s. That other zone was lost 47 s later, and 20 of 24 teams got no answer.

**Cause.** A move out of a zone that had a majority counted as balance, which waits for 5 s without a change to any member.

**Fix.** Such a move goes ahead whenever the group has reached its last list (`cluster/src/members/voters.rs`). The returning nodes are
[not ready until then](bug-17-extents-stay-in-the-old-zone.md).

**Cost.** None measured.

**Test.** `a_zone_loses_its_majority_though_the_roster_is_never_calm`.
