# Bug 258: A frozen gateway whose clock was ahead held up a single node's reads

**Found by** a model tester, on real processes. The last fix of [bug 200](bug-200-slow-bucket-after-a-stop.md) made it, so no release had it.

**How it showed.** With a gateway 20 s ahead, 6 of 21 pauses of it stalled the node's reads for 3 s, four of them with a 503. With a right clock none of 13 did.

**Cause.** A node doubted its cutoffs by the later of two clocks, and then needed both to settle the doubt.

**Fix** (`views/expiry.rs`). It goes by the earlier one, beyond which no cutoff could catch up anyway.

**Found beside it.** The manual gave a pair of nodes one replica. It has two, as in `9941ae1`, and the manual now says so.

**Test.** `a_frozen_gateway_whose_clock_is_ahead_…` in the simulation's `retention/skew.rs`.
