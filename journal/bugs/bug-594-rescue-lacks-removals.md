# Bug 594: A rescue from nodes of 0.3.0 lacked removals, and did not say so

**Found by** a model tester, on real processes.

**How it showed.** `export --unsealed` exited with 0, and after the import a removed annotation was back.

**Cause.** Release 0.3.0 lists no removals.

**Fix** (`cli/export/notes.rs`). That release can't be changed, but its nodes can be started with this one, also after a restore has taken their bucket. The manual has that step. The command warns if either reply came from 0.3.0.

**Cost.** None. It still exits with 0, so that the recipe moves all the rest.

**Test.** `faults/scripts/rescue_from_the_last_release_lacks_removals_unannounced.py`.
