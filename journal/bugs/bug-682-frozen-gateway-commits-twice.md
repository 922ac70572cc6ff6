# Bug 682: A gateway that had frozen committed a request twice

**Found by** a model tester, on real processes.

**How it showed.** A node pauses with its clocks for over 20 s, while the bucket is down. A follower then got 3 to 26 spans twice that were sent once.

**Cause.** The ledger forgets an outcome after 10 to 20 s, and answers a repeated proposal as if its extent were gone. The gateway's deadline should have ended the request by then, but its clock had stood still. So it wrote the request again.

**Fix** (`write/gateway.rs`). If a proposal that was sent more than once gets that answer, the gateway asks its witnesses. Unless they rule out a standstill, the client gets a 503.
The same goes for one that is about to be refused while it waits in line. A second tester saw that say "nothing was saved" of a saved request.

**Cost.** Any standstill counts, though the ledger forgets only after 10 s. A tester saw 16 requests get that 503 in five pauses of 1.5 s, of the gateway and a leader together.

**Test.** `a_gateway_that_froze_before_it_heard_of_a_commit_…` in the simulation's `resends/updates.rs`. Jumps of the other clocks did not make the ledger forget, so the simulation can now stop a clock.
