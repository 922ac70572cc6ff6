# Bug 595: `accept-loss` was refused once the record `formed` had expired

**Found by** a model tester, on real processes.

**How it showed.** It said that the seeds had not founded the cluster yet, while `/readyz` advised that very command.

**Cause.** It asked only the bucket, and only the root's leader writes that record again. By the code, a corrupt checkpoint also went unreported then.

**Fix** (`node/rescue/look.rs`). The node's own knowledge counts too, which its data folder keeps.

**Cost.** None.

**Test.** `a_loss_is_accepted_though_the_record_…` in the simulation's `losses/rescues.rs`.
