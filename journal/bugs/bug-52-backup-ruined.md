# Bug 52: a backup was ruined beside a restore, or by a late DELETE

**Found by** two model testers, each in another way.

**How it showed.** A `backup` ran while a slow `restore --yes` took its destination. Both exited with 0, and the restored cluster lacked
every segment. Apart from that, the deletion of a damaged upload landed after the good copy.

**Cause.** The restore looked for a backup once, long before it took the bucket. And `backup` deleted a damaged copy to make way for another
under the same name.

**Fix.** A restore writes its deed and then reads the checkpoints again, while a backup writes its checkpoint and then reads the deed before
it deletes anything. So at least one sees the other and gives way. A damaged copy is written over under `If-Match`, and not deleted.

**Set aside.** A deed for each run of `backup`: the chain would grow for ever, and reading the deed is enough.

**Cost.** A restore reads the checkpoints twice.

**Tests.** `a_backup_beside_a_restore_of_its_destination_leaves_that_whole` and
`no_request_of_a_backup_that_mends_damaged_uploads_does_harm_later` in the simulation's `restores/late.rs`, and the second test of
`races.rs`.
