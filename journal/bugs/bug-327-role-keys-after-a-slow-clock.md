# Bug 327: A role's keys expired unrenewed after a clock was behind

**Found by** a model tester, on real processes.

**How it showed.** Nodes got their keys while 14 minutes behind. With right clocks again they went on using them after their end, and every flush failed.

**Cause.** `object_store` turns the keys' expiry into a deadline of the monotonic clock once, by the wall clock of that moment.

**Fix** (`engine/src/store/credentials.rs`). The provider is replaced every minute, and the new one asks the source. That needs no clock to be right, and covers a machine that was suspended. The last keys stay in use while the source fails.

**Cost.** Each node asks the source of its keys once a minute.

**Tests.** `new_keys_are_asked_for_though_…` in that file.
