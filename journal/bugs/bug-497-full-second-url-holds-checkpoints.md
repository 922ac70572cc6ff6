# Bug 497: a full second URL held back checkpoints

**Found by** a model tester, on real processes.

**How it showed.** After a change of leader, a team's deletion had no checkpoint for 30 s, and a restore undid it. Since the fix of bug 379 it got a 503 for that long instead.

**Cause.** The leader held the group's lock while it tried to note the checkpoint's number at the full URL.

**Fix.** The note goes on by itself after a second (`bucket/progress.rs`).

**Cost.** With a slow second URL, a flush may return before the note is there.

**Test.** `faults/scripts/full_second_url_keeps_a_revocation_from_the_bucket.py`.
