# Bug 150: After `accept-loss`, one lost segment made its whole team unreadable

**Found by** a model tester, on real processes.

**How it showed.** A segment was gone for good, and one stray had a span of it. Every read of the team got a 503 with a retry hint, for good. `restore --without-damaged` then left 5 of 100 recent spans, and said that none were unsealed.

**Cause.** Strays are saved in turn, and the check for resends needs the segment. Since the second fix of [bug 139](bug-139-flush-before-strays.md), every read waited for all of them.

**Fix** (`ledger/left_out.rs`, `write/salvage.rs`). If that check names a segment, the stray is saved without the spans that start within it. The ledger notes their times and traces, and leaves the older strays' copies of them out too.

- Only a read that they could change is refused, with the object's name and no retry hint. So is a flush, once it has sealed the rest.
- The leader looks at the segment every few seconds. Once that is whole or has expired, all the strays are saved once more, and open cursors expire.
- Deleting their traces ends the wait, if they are at most 4,096. A drain moves them to other holders ([bug 191](bug-191-left-out-spans-never-copied.md)), and `restore` counts the batches.

**Not taken.** Letting such spans stand unchecked. The segment may have a later version, and would show each of them twice once it is back.

**What remains.** `export --unsealed` is refused while spans are left out, and `restore --without-damaged` gives them up with their segment. A count over their times is refused even if none of them matches.

**Cost.** Holders keep the strays for as long as spans are left out.

**Tests.** The simulation's `losses/left_out.rs`.
