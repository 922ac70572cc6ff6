# Bug 541: With a bucket that took a second, no revocation was confirmed while others kept coming

**Found by** a model tester, on real processes, who tried to break this round's fixes.

**Cause.** Each try waited for a checkpoint with all removals up to its own time, later ones too.

**Fix.** Each voter notes the checkpoint number of its group's last 4,096 removals as it applies them, and has a bound for all others (`ledger/removals.rs`). A try names its key and team, and waits for that number. Nothing new is stored.

**Not chosen.** That the last checkpoint lacks the key proves nothing: one from between its creation and its revocation may still be on its way.

**Cost.** Up to 64 KB for each group. A leader that runs 0.3.0 still waits for a whole new checkpoint.

**Test.** `with_a_slow_bucket_a_revocation_is_confirmed_while_others_keep_coming` in the simulation's `administration/access.rs`.
