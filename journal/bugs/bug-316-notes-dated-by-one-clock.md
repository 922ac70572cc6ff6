# Bug 316: One wrong clock destroyed annotations, or kept them past the retention

**Found by** a model tester, on real processes.

**How it showed.** Through a node that was 10 minutes behind, an annotation was gone as soon as a retention of 5 minutes was set. Through one that was ahead, it outlived its retention.

**Cause.** The gateway dated a note by its own clock.

**Fix** (`members/clocks.rs`). Whatever stores a time or judges an end takes an `AgreedTime`, which only that module makes. A node asks up to five clocks, and goes on as soon as most agree.
It counts on from that for 30 s, or for 5 s if they overrule its own clock, and asks again at once if that jumps.

A write needs only two nodes of three, so the time must not need more. Between two clocks that disagree the bucket's decides, or else the last time that was [confirmed](bug-476-lone-node-keeps-a-stale-time.md). With neither, the later is taken: a note may then stay too long, but is not lost.

**Cost.** Five small calls now and then, on nodes that need the time. While no majority agrees, such a request may wait up to 2 s. Notes that are dated wrongly already stay so.

**Tests.** `a_note_lasts_as_long_as_its_retention_…` and `a_note_is_saved_and_kept_…` in the simulation's `retention/dates.rs`.
