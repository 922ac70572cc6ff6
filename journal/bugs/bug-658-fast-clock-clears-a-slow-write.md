# Bug 658: A voter's fast clock let a slow upload undo a later version

**Found by** a model tester, on real processes. It came with the fixes of [bug 542](bug-542-unrelated-resend-refuses-a-slow-update.md) and [bug 544](bug-544-waiting-in-line-lets-a-write.md).

**How it showed.** One voter's clock runs 8% fast. An upload of 24 s replaced a version that was acknowledged 2 s after it began, in 8 of 8 tries.

**Cause.** The voter gave that version's age by its own clock, the gateway compared it with its own, and one voter's leave was enough.

**Fix** (`write/timeline.rs`, `write/horizon.rs`). A leave is *narrow* if it would not hold with an eighth taken off the age. If another voter objects, it needs [a majority](bug-680-two-slewed-clocks.md).
A gateway whose own clock is slow would get narrow leaves from all, so it takes none if most witnesses have gained over 1% on it meanwhile. At first one was enough, and a tester showed that a peer's fast clock then got sound uploads refused.

**Turned down.** Always taking the eighth off would refuse sound updates that wait in a long line, or whose last version came just before a slow upload.

**Cost.** A gateway whose own clock is being slowed refuses those unless [it votes](bug-681-voter-that-was-away.md), and a retry is saved. A gateway's clock that is slow by under 1% still lengthens the 0.8 s by that share of the request's age.

**Tests.** `slewed_clocks_let_no_slow_update_undo_a_later_version` in the simulation, and `faults/scripts/fast_clock_of_a_voter_lets_a_slow_write_undo.py`, which fails without the fix.
`a_gateway_whose_clock_is_slowed_…` shows the refusal, and is expected to fail. It passes if a slow gateway takes narrow leaves.
