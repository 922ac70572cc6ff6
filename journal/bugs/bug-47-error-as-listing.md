# Bug 47: an error inside a 200 was read as an empty listing

**Found by** a model tester, who delayed, doubled and falsified single requests to the store.

**How it showed.** One listing got `200 OK` with `<Error>`. `accept-loss` founded the group empty, and its first checkpoint deleted the good
one. `restore --undo` deleted a backup's only checkpoint.

**Cause.** The S3 library parses any XML as a listing, since all of its fields have defaults. And no checkpoint was taken to mean no teams,
which was true in a cluster's first 5 s.

**Fix.** `engine/src/store/absence.rs` passes a page on only if it is a whole `ListBucketResult` with no error inside, and has a token if it
is truncated. Anything else is a failure, and is tried again. Founders store a checkpoint of every group before `formed`, so a formed group
without one is damage.

**Cost.** Each page is parsed twice. Founding takes a few more rounds to the store.

**Tests.** `only_a_whole_listing_is_one` in the engine's `replies.rs`; `a_cluster_has_a_checkpoint_of_every_group_once_it_is_ready` in the
simulation's `restores/records.rs`.
