# Bug 311: `backup` succeeded over decayed objects, and after a failed flush

**Found by** a model tester, from the project's own records, and then on real processes.

**How it showed.** A bit was flipped in 40 of a backup's 1,500 objects. The next run exited with 0, and `restore` found the backup corrupt. A run whose flush failed exited with 0 too, so no scheduler noticed that it lacked the newest spans.

**Cause.** [To make large backups cheap](../backup-at-scale.md), 0.3.0 read only 1 GiB again by default. That undid the fix of [bug 95](bug-95-decayed-backup.md).

**Fix.** The default is `--recheck all` again. If a cluster is named and can't be flushed, the backup is made and the status is 1.

A run that reads everything may take a day, and one request that failed for 30 s ended it, after which the next began anew. Now a run begins no more copies after such a failure, lets those under way end, and goes on with the rest. It gives up when one object has failed three times, and names it.

**Cost.** Each run reads the whole backup: 166 s in place of 17 for 37,000 small objects, by the earlier measurement. With a store that stays down, a run takes about three times as long to fail.

**Tests.** `a_run_mends_decay_anywhere_in_a_large_backup` and `a_run_outlasts_a_short_outage_of_its_destination` in `faults/test_backup_runs.py` fail on 0.3.0. Their first versions did not: 600 segments made fewer than 1,024 objects,
and a first run's copy inside the store used up most of the outage. `a_backup_has_the_newest_spans_or_says_that_it_lacks_them` required the status 0 after a failed flush, and now requires 1.
