# Bug 478: A key across teams was born expired, and a first retention did nothing

**Found by** a model tester, on real processes.

**How it showed.** Nodes started 2 days behind while the bucket hung, and were put right. A new key got only 401s. A retention of an hour kept yesterday's span, even when it was set again.

**Cause.** Both were dated by the [clocks without their jumps](bug-314-retention-set-while-clocks-are-ahead.md), but a key is judged by the clocks as they are.

**Fix** (`members/clocks.rs`, `node/admin.rs`). A key's life counts from the clocks that judge it. It gets a 503 if the bucket contradicts their jump. Setting the same retention again follows a jump that the bucket confirms, on [probation](bug-315-wrong-date-at-a-start.md).

**Second fix.** While the bucket is silent, nothing tells a right jump from a wrong one. Following it could expire recent spans, and passing over it kept old ones. So a first or shorter retention then gets a 503, as it does while two clocks disagree.

**What stays.** A key that is made then lasts too long by a wrong jump.

**Cost.** That 503, also when the jump is wrong and passing over it was right. Setting the retention again helps only in format 6.

**Tests.** `a_key_and_a_retention_work_…` and `a_first_retention_waits_…` in the simulation's `retention/dates.rs`.
