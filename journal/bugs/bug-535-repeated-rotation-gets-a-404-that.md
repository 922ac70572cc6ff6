# Bug 535: In an outage of the bucket, a repeated rotation got a 404, and a restore brought the key back

**Found by** a model tester, on real processes, who tried to break this round's fixes.

**How it showed.** A rotation got a 503 and then a 404. So did a revocation whose team was deleted in between. After a restore both old keys read again.

**Cause.** Each route called the wait for the bucket itself, after some of its early returns. The fix of bug 379 missed those.

**Fix.** `Parts::remove` in `node/flush.rs` wraps a whole revocation, rotation or deletion of a team, and waits after every success and every 404.

**Cost.** In an outage a mistyped team's name can get a 503 where it got a 404.

**Test.** `in_an_outage_no_repeated_removal_gets_a_404` in the simulation's `administration/access.rs`.
