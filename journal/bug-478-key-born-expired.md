# Bug 478: A key across teams was born expired, and a first retention did nothing

**Found by** a model tester, on real processes.

**How it showed.** Nodes started 2 days behind while the bucket hung, and were put right. A new key got only 401s. A retention of an hour kept yesterday's span, even when it was set again.

**Cause.** Both were dated by the [clocks without their jumps](bug-314-retention-set-while-clocks-are-ahead.md), but a key is judged by the clocks as they are.

**Fix** (`members/clocks.rs`, `node/admin.rs`). A key's life counts from the clocks that judge it. It gets a 503 if the bucket contradicts their jump. Setting the same retention again follows a jump that the bucket confirms, on [probation](bug-315-wrong-date-at-a-start.md).

**What stays.** A first retention still follows no jump while the bucket is silent, since that would erase spans if the jump is wrong. A key that is made then lasts too long by such a wrong jump.

**Cost.** Setting the retention again helps only in format 6.

**Tests.** `a_key_and_a_retention_work_…` in the simulation's `retention/dates.rs`.

**What is left** shows in the test that is expected to fail in the simulation's `retention/open.rs`.
