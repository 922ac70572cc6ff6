# Bug 544: A write that waited in line undid a later version of another of its spans

**Found by** a model tester, on real processes, who tried to break the fix of [bug 469](bug-469-cut-off-gateway.md).

**How it showed.** A node dies while it updates span 1, and leaves a place in the line. A write of spans 1 and 2 waits behind that for up to 2 s. A version of span 2 that is acknowledged a second later is then undone.

**Cause.** The grace of 0.8 s began anew with each round of waiting, on the ground that later versions wait behind the request. They do only for the spans in its place: the contested ones, 32 at most, while the line has room and the place has not lapsed.

**Fix** (`write/horizon.rs`, `write/timeline.rs`). One invariant replaces that argument: *a request replaces a copy with the same end only if that copy, and each exact resend of it, had reached the ledger 0.8 s after the request arrived.* The horizon never moves.
Past it, the gateway sends the request's identities to a voter, which looks at just the copies that it would replace, and says how long ago the last was first proposed. Those that were ahead in the line were proposed in time, however late they are saved.
A voter that lacks a fact takes the copy for later. The line no longer has any part in safety. No command or record changes, so it works before the raise.

**Turned down.** Renewing the grace only for a single span refuses writers of several spans whenever their line is longer than 0.8 s, and still trusts the place.
Counting a client's next try from when its first took the place would let an abandoned write undo an exact resend.

**Cost.** A request that is past its horizon makes one more call in each round in which its team has committed something. If a client that names a revision gets its turn in a line of over 0.8 s, those that have waited so long behind it get a 503.

**Tests.** `scenarios::resends::updates` in the simulation, and `faults/scripts/waiting_in_line_lets_a_write_undo_a_later_one.py`. The script fails without the fix, as do those of bugs 542 and 543. The simulation's cases were run only with it.
