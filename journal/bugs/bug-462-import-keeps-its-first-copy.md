# Bug 462: `import --keep` saved the first of two copies

**Found by** a model tester, on real processes. The fix of bug 318 caused it, and no release has it.

**How it showed.** Two files had the same 12,000 spans, and the first one's text stood. With small files the second's did.

**Cause.** A node took the import's earlier requests for the team's own copies.

**Failed attempt.** The command read the team's copy, and replaced it if the files had had an equal one. That caused [bug 493](bug-493-import-replaces-the-teams-copy.md), and left [516](bug-516-import-keeps-an-earlier-copy.md).

**Fix** (`cli/import/winners.rs`). A first reading of the files finds the copy of each identity that would stand, and only that is sent.

**Cost.** With `--keep`, the files are parsed twice, a pipe is copied to a temporary file, and each span takes 60 to 170 bytes of the command's memory.

**Test.** `test_an_import_that_keeps_saves_the_last_…` in `faults/test_rescue.py`.
