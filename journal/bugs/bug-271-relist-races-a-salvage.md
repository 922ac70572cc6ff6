# Bug 271: A segment that was put back before a second `accept-loss` cost an acknowledged span

**Found by** a model tester, on real processes. The fix of [bug 150](bug-150-lost-segment-locks-a-team.md) made it, so no release had it.

**How it showed.** While spans were left out, a new span of their trace was acknowledged, and the ledger nodes were lost again. The segments were put back before `accept-loss`. In up to 7 of 16 teams the new span was gone, with no error.

**Cause.** A stray is saved without the spans that may be among those left out, and its command did not name them. If the ledger had listed the strays again meanwhile, it struck this one off, and nothing waited for them.

**Fix** (`ledger/left_out.rs`, `write/salvage.rs`). The command names them, so they wait, and the strays are listed once more.

**Cost.** In that race, the strays are saved once more.

**Test.** `a_span_that_is_held_back_…` in `ledger/tests.rs`.
