# Bug 543: One voter whose clock ran fast got updates refused on the others

**Found by** a model tester, on real processes. The fix of [bug 470](bug-470-pause-with-frozen-clocks.md) caused it, and no release has it.

**How it showed.** One voter's clocks run 8% fast, as while chrony slews them. 33 of 80 updates on the other nodes get a 503.

**Cause.** A node took itself to have stood still as soon as any one witness had counted 0.5 s more.

**Fix** (`write/standstill.rs`). A standstill shows against every witness, so the smallest gap counts. That does not help a node whose own clock is slow, or that has one witness left.
So while any witness gains over 1%, the clocks are compared every 2 s, and the drift adds up to no standstill.

**Cost.** If the first witness shows a gap, the request waits for the others, for up to 1 s.

**Left.** In those two cases a slew that begins between two comparisons can get updates refused once, for up to 2 s, as a test in `resends/updates.rs` shows. A pause is missed if a witness has lost as much time since the last comparison.

**Tests.** `one_witness_whose_clock_runs_ahead_…` in the simulation, and `faults/scripts/fast_clock_of_a_peer_refuses_updates.py`.
