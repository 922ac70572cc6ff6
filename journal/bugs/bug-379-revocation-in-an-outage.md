# Bug 379: a restore undid a revocation that had been confirmed

A model tester found it. In an outage of the bucket, two revocations and a team's deletion got a 200. After a restore all three keys read again.

**Cause.** So that keys could be revoked in an outage, the request succeeded without a checkpoint once no voter could write.

**Fix.** The revocation still takes effect at once, but without the checkpoint the reply is a 503 that says so and asks for a repeat (`remove` in `node/flush.rs`).

**Cost.** In an outage a rotation gives out no new key. Making one still works.

**Test.** `a_revocation_while_the_bucket_is_down_takes_effect_and_is_not_confirmed` in the simulation, which replaces a test that required the 200, and the script `revocation_in_an_outage_is_undone_by_a_restore`.
