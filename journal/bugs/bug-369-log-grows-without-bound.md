# Bug 369: the request log made a node grow without bound

A model tester found it. Requests with long HTTP methods that all differed took a node of 1 GiB to 3 GiB, even with a revoked key.

**Cause.** Entries were summed up by their method too, a new kind always got an entry, and the method's bytes were not counted.

**Fix.** An unknown method is `_OTHER`, and every text of an entry is counted. Once the sums have filled their memory, further ones go by team and status alone (`api/log/unsaved.rs`).

**Cost.** Whole entries may take 8 MiB in place of 4, and sums as much again. The writer holds one more such batch. None of that is charged to a share.

**Test.** `the_log_has_no_secret_in_any_spelling_and_no_unknown_method` in `contract/request_log.rs`, the tests of `unsaved.rs`, and the script `request_log_grows_without_bound`.
