# Bug 677: Witnesses that had restarted hid a frozen pause

**Found by** a model tester, on real processes. The fixes of bugs 470 and 657 had left it.

**How it showed.** One node of five is paused with its clocks, and the other four are restarted in turn. Writes that were given up meanwhile then undo ten of ten later versions.

**Cause.** A witness's uptime can be compared only with a reading from the same start. One without such a reading counted as having seen no gap.

**Fix** (`write/standstill.rs`). It now says nothing. If no witness that answers says anything, the node takes that for a standstill, unless it has never had a reading.

**Failed attempt.** At first an idle node looked for restarts only every 4 s. A tester showed that a quick rolling restart then got updates refused, and so did any restart beside a node of 0.3.0.
It now looks five times a second, and the rule holds only in format 6.

**Cost.** Updates with an equal end are then refused for 2 s. Beside a single voter, that follows each of its restarts.

**Test.** `witnesses_that_have_all_restarted_…` in the simulation's `resends/updates.rs`.
