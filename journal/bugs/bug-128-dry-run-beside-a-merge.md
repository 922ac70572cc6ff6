# Bug 128: A dry run of `restore` took merged segments for missing

Found by a model tester, on real processes.

**How it showed.** Beside a running cluster, `restore` without `--yes` said that the bucket was not whole, and advised `--without-damaged`.

**Cause.** It read the checkpoints once. A merge then replaced segments that they listed, and deleted them before they were checked.

**Fix.** As in `backup`, an object counts as damaged only if a checkpoint that was read after its failure still lists it. Each round checks only what is new (`examine_group`).
A checkpoint that is replaced between its listing and its read is looked for again.

**Test.** `scenarios::restores::records::a_look_at_a_bucket_takes_no_segment_for_missing_that_a_merge_has_replaced`.
