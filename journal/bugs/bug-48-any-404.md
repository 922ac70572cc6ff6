# Bug 48: any 404 was read as "no such object"

**Found by** a model tester, who delayed, doubled and falsified single requests to the store.

**How it showed.** One `404 page not found` from a proxy made a restored cluster start without a group's teams. An outage that showed as
404s passed for an emptied bucket, and one 404 to a deletion counted as done.

**Cause.** Only reads of pages looked for `NoSuchKey`. And a restore left no record for a group that it gave up, so founders had to take a
missing one for empty.

**Fix.** `engine/src/store/absence.rs` turns every 404 into a failure, unless it is S3's `NoSuchKey` or `NoSuchUpload` for a request about
one object. A restore writes `restored/{group}` for every group, and founders wait, naming it, if one is missing. A bucket that has a
cluster's checkpoints but no charter is no longer taken for vacant.

**Cost.** A bucket that is deleted altogether now counts as down, not as emptied. A store whose 404s lack S3's error code can't be used.

**Tests.** `only_no_such_key_says_that_a_record_is_absent` and `no_404_ends_a_deletion` in the engine's `replies.rs`;
`a_restored_cluster_waits_for_a_groups_first_state` in the simulation's `restores/records.rs`.
