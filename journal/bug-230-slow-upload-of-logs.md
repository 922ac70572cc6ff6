# Bug 230: Log records that take over 4.7 s to upload get a 503

**Found by** a model tester, on real processes.

**How it showed.** A body that was sent over 7 s got a 503 on three idle nodes. Over 1 s it got a 200, and so did slow spans.

**Cause.** Only `save_in_time` in `write/gateway.rs` renews the deadline. The wait for an empty request and `without_former` come before it.

**Open.** No fix was tried yet, and it has no test. A sketch: renew it once, when the body has arrived.
