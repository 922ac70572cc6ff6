# Bug 381: two clusters with one secret gave out the same key

A model tester found it. One script set up staging and production with one `Idempotency-Key`, and staging's key read production.

**Cause.** The key of a repeatable request was derived from the secret, the team's number and the request alone.

**Fix.** From format 6 on it also follows from the cluster's id, which a restore changes, and from a random number of the last `accept-loss` (`node/secrets.rs`). [Bug 538](bug-538-upgrade-of-a-restored-cluster-makes.md) says when the former key is still given.

**Failed attempt.** The epoch did not tell apart two copies of one bucket that each went on through `accept-loss`.

**Cost.** Up to two more queries of the ledger. A request that is repeated after a restore or an accepted loss counts as a new one.

**What is left.** Until the format is raised, keys are derived as before. Copies that accepted their losses before that have the same number.

**Test.** `a_restored_copy_makes_other_keys_than_its_original` and `two_copies_that_each_accept_a_loss_make_different_keys` in the simulation's `administration/access.rs`, and the script `stagings_key_opens_production`.

`test_two_clusters_in_format_5_…` shows what is left, and is expected to fail.
