# Bug 59: `backup` never got a checkpoint that took over 4 s to read

**Found by** a model tester, who tested changes of membership and repairs.

**How it showed.** On a slow link, a backup moved 5 MB in 100 s for a checkpoint of 320 kB, and never finished.

**Cause.** A record's read got 1 s whatever its size, and was dropped while its bytes flowed. By the time a try was long enough, the
checkpoint had been replaced.

**Fix.** Only the wait for the reply's head is timed as before. Its body may take any time, and is given up when it falls silent. A store
that sends a record without its length is still timed as a whole.

**Cost.** None.

**Tests.** `a_record_is_read_once_however_slowly_it_flows_and_again_if_it_stops` in the engine's `replies.rs`.
