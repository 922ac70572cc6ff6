# Bug 659: After a rolling restart, slow updates without a rival were refused

**Found by** a model tester, on real processes. It came with the fix of [bug 542](bug-542-unrelated-resend-refuses-a-slow-update.md), and no release has it.

**How it showed.** Two nodes of three are restarted in turn during uploads of 20 s to the third. In 7 of 8 runs, 5 to 17 of 48 uploads got a 503.

**Cause.** A voter that has restarted takes every copy for later. As the leader it was furthest, and so overruled a voter that knew better and lagged by one commit.

**Fix** (`write/timeline.rs`). A voter says if an age is only how far back it remembers. Such an answer refuses a request only if no voter knows more.

**Test.** `faults/scripts/restarted_voter_refuses_a_slow_update.py`, which fails without the fix.
