# Bug 126: One damaged deed stopped sealing, backups and restores

Found by a model tester, on real processes.

**How it showed.** After one flipped bit in `named/charters/…1`, nothing was sealed any more, and `backup` and `restore` failed.

**Cause.** A corrupt deed is void, and the one before it counts again. The first has none before it, and nothing wrote it again.

**Fix.**
- A cluster's nodes and a backup repeat the first deed as the second. Either is enough, so a restore needs no node for it. The usual step of advancing replaces a damaged second.
- If no deed is whole, a node writes its own again (`bucket/loss.rs`), but only if the bucket has its cluster's `formed` and no other cluster's checkpoints. So it takes neither a backup nor a bucket that a restore has taken.

**Not taken.** Writing the deed again from a running node's memory alone. It would not survive a restart, and does nothing for a backup.

**Cost.** One more small write when a cluster or a backup is made.

**Tests.** In `scenarios::restores::records`, `one_damaged_deed_stops_no_backup_and_no_restore` and `nodes_write_their_deeds_again_if_all_are_damaged` failed before the fix.
`damaged_deeds_give_a_node_no_backup_and_no_bucket_of_its_successor` guards the condition.
