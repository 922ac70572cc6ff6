# Bug 381: two clusters with one secret gave out the same key

A model tester found it. One script set up staging and production with one `Idempotency-Key`, and staging's key read production.

**Cause.** The key of a repeatable request was derived from the secret, the team's number and the request alone.

**Fix.** It also follows from the cluster's id and its epoch (`node/secrets.rs`). The former key is still given if the ledger has it and has been through no restore or loss, or while a member runs 0.3.0, so a repeat across an upgrade makes no second key.

**Cost.** Two more queries of the ledger. A request that is repeated after a restore or an accepted loss counts as a new one.

**What is left.** Two copies of one bucket that each go on through `accept-loss`, and not `restore`, have the same id and epoch.

**Test.** `a_restored_copy_makes_other_keys_than_its_original` in the simulation's `administration/access.rs`, and the script `stagings_key_opens_production`.
