# Bug 677: Witnesses that had restarted hid a frozen pause

**Found by** a model tester, on real processes. The fixes of bugs 470 and 657 had left it.

**How it showed.** One node of five is paused with its clocks, and the other four are restarted in turn. Writes that were given up meanwhile then undo ten of ten later versions.

**Cause.** A witness's uptime can be compared only with a reading from the same start. One without such a reading counted as having seen no gap.

**Fix** (`write/standstill.rs`). It now says nothing. If no witness that answers says anything, the node takes that for a standstill, unless it has never had a reading.

**Cost.** Updates with an equal end are then refused for 2 s. Beside a single voter, that follows each of its restarts.

**Test.** `witnesses_that_have_all_restarted_…` in the simulation's `resends/updates.rs`.
