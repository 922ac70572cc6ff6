# Bug 461: a second rescue dropped updates and removals

**Found by** a model tester, on real processes. The fix of bug 318 caused it, and no release has it.

**How it showed.** The recipe for moving unsealed spans was run twice. What the old nodes had changed in between was left out, with exit status 0.

**Cause.** `--keep since-restore` took the first run's copies for the new cluster's own. Nothing that is stored says who sent a copy.

**Fix** (`cli/import/later.rs`). The recipe appends to its file, and the rule of [bug 462](bug-462-import-keeps-its-first-copy.md) then replaces what an earlier run has saved.

**Not taken.** Dropping `--keep` from the recipe, since every rescue then undoes what clients have sent to the new cluster. Marking imported commits in the ledger, which needs a new format.

**Left.** A second run without the first one's export still leaves those updates out, with status 0. So does a rescue after another import of the same spans, unless it is given those files too.

**Test.** `test_a_repeated_rescue_…` in `faults/test_rescue.py`.
