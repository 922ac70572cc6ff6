# Bug 318: the recipe for restoring one team undid its newer annotations and updates

**Found by** a model tester, on real processes.

**How it showed.** After the recipe, changed verdicts and updated spans had the backup's values, and removed verdicts stood.

**Cause.** `import` saves all as the newest, and had no way to add only what is lacking. The rescue of unsealed spans likewise replaced what the new cluster had been sent.

**Fix** (`read/lacking.rs`). The recipes use `import --keep all` and `--keep since-restore`. The node searches a snapshot for the request's keys, removals included, and saves the rest with that snapshot as its revision.
So a write in between is not undone either. The request says this in `Tidewrack-Revision`, where 0.3.0 refuses it, and no format is needed.

**Not taken.** Deciding in the ledger, which takes an expired annotation for one that stands. Changing the plain `import`, which must go on replacing copies, as for a corrected file.

**Left.** A removal that has itself expired leaves no trace, so the backup's annotation comes back.

**Cost.** Such an import makes a search for each 1,024 spans, and needs a key of full scope.

**Tests.** The two in `faults/test_rescue.py` that end in `undoes_nothing_newer`. They run the recipes as printed.
