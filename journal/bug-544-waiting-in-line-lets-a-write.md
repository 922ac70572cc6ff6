# Bug 544: A write that waits behind a dead gateway's for up to 2 s can undo a later version of another of its spans (open)

**Found by** a model tester, on real processes, who tried to break this round's fixes.

**Cause,** by reading. `write/horizon.rs` renews the grace for all spans of a request, though its place in line covers only the contested ones.

**Open.** No fix has been tried.

**Test.** `faults/scripts/waiting_in_line_lets_a_write_undo_a_later_one.py`, which is expected to fail, and says how it shows.
