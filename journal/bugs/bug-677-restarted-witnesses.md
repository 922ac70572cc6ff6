# Bug 677: Witnesses that had restarted hid a frozen pause

**Found by** a model tester, on real processes. The fixes of bugs 470 and 657 had left it.

**How it showed.** One node of five is paused with its clocks, and the other four are restarted in turn. Writes that were given up meanwhile then undo ten of ten later versions.

**Cause.** A witness's uptime can be compared only with a reading from the same start. One without such a reading counted as having seen no gap.

**Fix** (`write/standstill.rs`). A reading also has the witness's date, which is compared across a restart. A witness that is new, or whose date has gone back, says nothing.
If none that answers says anything, the node takes that for a standstill, unless it has never had a reading.

**Failed attempts.** At first every witness that had restarted said nothing. A tester showed that a quick rolling restart of an idle cluster then got updates refused, and so did any restart beside a node of 0.3.0.
Looking for restarts five times a second did not mend that.
Then a date counted as gone back only if it had advanced by less than the uptime. Another tester hid a pause by restarting all witnesses with a date that was earlier by as much. That now takes a setback within 0.5 s of the pause.

**Cost.** If a voter returns with its date 0.5 s further ahead, the other nodes refuse updates with an equal end for up to 2 s.

**Tests.** `witnesses_that_have_all_restarted_…` and `a_rolling_restart_of_an_idle_cluster_…` in the simulation's `resends/updates.rs`.
