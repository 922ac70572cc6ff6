# Bug 463: a loss listed a retried `--keep` write as refused

**Found by** a model tester, on real processes. The fix of bug 328 caused it, and no release has it.

**How it showed.** A gateway died between a commit and its receipt. The retry got a 200. After a loss of the voters the spans were listed as `refused`.

**Cause.** Such a write names a revision internally, so it counted as refused without a receipt. The retry found nothing lacking, and wrote none.

**Fix** (`write/gateway.rs`). Its client never gets a 412, so its parts lack that mark, and are judged as a plain request's.

**Left.** If that first try replaced a copy with the same end, as only `since-restore` does, it is listed as `conflict`.

**Test.** `test_a_retried_write_that_keeps_…` in `faults/test_refused_stays_refused.py`.
