# Bug 239: A giant span of 0.1.0 can't be converted at 1 GiB

**Found by** a model tester, on real processes.

**How it showed.** Unsealed at the upgrade, every seal failed for memory, 4 of 4. Sealed, `upgrade_pending_bytes` never reached 0, 6 of 6. Reads stayed right. Either release alone seals it, and 54 MB convert.

**Cause.** `rewrite_tail` and `Way::Anew` in `worker/job.rs` go through `index/src/rewrite.rs`, which claims more for one span than `metered` can get. A fresh span is indexed without that bound.

**Open.** No fix was tried yet, and it has no test. A sketch: give a conversion the bound of a fresh span.
