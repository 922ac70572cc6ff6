# Bug 543: One voter whose clock ran fast got updates refused on the others

**Found by** a model tester, on real processes. The fix of [bug 470](bug-470-pause-with-frozen-clocks.md) caused it, and no release has all of it.

**How it showed.** One voter's clocks run 8% fast, as while chrony slews them. 33 of 80 updates on the other nodes get a 503.

**Cause.** A node takes itself to have stood still as soon as any one witness has counted 0.5 s more, and it compared only every 30 s.

**Fix** (`write/standstill.rs`). While any witness gains over 1%, the clocks are compared every 2 s, and the drift adds up to no standstill.

**Failed attempt.** A witness without a gap overruled the others. That [let late writes undo later ones](bug-657-frozen-witnesses.md), which is worse than a refusal, so it was taken back.

**Left.** A slew that begins between two comparisons can get updates refused once, for up to 2 s. By the clocks alone it is the same as a pause of all other nodes.

**Tests.** `faults/scripts/fast_clock_of_a_peer_refuses_updates.py`. In the simulation, `a_clock_that_begins_to_run_slow_…` is expected to fail.
