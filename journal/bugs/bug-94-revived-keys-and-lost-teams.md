# Bug 94: a loss revived revoked keys, and a lost team's objects stayed

**Found by** a model tester, from the journal's own caveats. Another showed it on real processes.

**How it showed.** A key was revoked and a new team's spans were sealed just before every disk was lost. After `restore` the key worked, and the team's objects were never deleted.

**Cause.** A revocation returned up to 5 s before a checkpoint had it. And an object was garbage only if its team's view said so, which a lost team has none of.

**Fix.** Revoking or rotating a key, and deleting a team, return once the group's checkpoint is in the bucket. A team number of an earlier epoch that its group does not know can never be
given out again, so its objects are garbage, and the sweep that follows a loss deletes them.

**What is left.** A key must be revocable while the bucket is down. The request then succeeds without the checkpoint, and the node logs that. Only the lost disks knew of such a revocation, as an
older backup can't know of a later one. Both commands' reports name these cases.

**Cost.** Those three requests take about four more round trips to the bucket, and [4.7 s in an outage](bug-238-revocation-not-in-the-bucket.md). The teams of a group that is given up lose their objects too.

**Tests.** The simulation's `losses/repairs.rs`, and `a_restore_revives_no_revoked_key_and_leaves_no_lost_team_in_the_bucket` in `faults/test_backups.py`.
