# Bug 377: 30 MB of groups got the 400 for over 2 GiB

**Found by** a model tester, on real processes.

**How it showed.** 300,000 spans had 3,000 prompts of 2 KB, which all recurred through the whole time. A table by prompt was refused for good.

**Cause.** The scan cut time as if each window had keys of its own. Every window had them all, and runs were added up only at the end.

**Fix.** Runs are added up once the file is three quarters full, so the limit is on distinct keys (`read/spill.rs`). That alone would still send a key for each span.
So where keys are long and repeat, the scan tries one window first. If that has half of all keys, it pages by key and does not cut (`read/scan.rs`).

**Cost.** One more step for such scans. One with over 1.5 GiB of distinct keys writes them up to three times more. Short keys that recur are still cut by time, since reading all spans again for each page would cost more.

**Tests.** `scans::long_groups_that_recur_through_all_time_are_counted`, and `only_distinct_keys_count_toward_the_limit_of_the_file`.
