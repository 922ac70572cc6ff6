# Bug 633: before the raise, two scripts were both told that a node may stop

A model tester found it. One reserved by HTTP without an `Idempotency-Key`, and a second with a key got a yes too. The fix of [bug 606](bug-606-lost-yes-in-an-upgrade.md) had caused it.

**Cause.** A reservation without an owner is taken for one that 0.3.0 granted, and may be adopted. An upgraded node stored none for a request without a key.

**Fix** (`members/stops.rs`). Such a request gets an owner that no key has.

**Test.** `faults/scripts/keyless_reservation_is_adopted_before_the_raise.py`.
