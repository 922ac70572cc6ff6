# Bug 462: `import --keep` saved the first of two copies

**Found by** a model tester, on real processes. The fix of bug 318 caused it, and no release has it.

**How it showed.** Two files had the same 12,000 spans, and the first one's text stood. With small files the second's did.

**Cause.** A node took the import's earlier requests for the team's own copies.

**Fix** (`cli/import/later.rs`). The command remembers hashes of what it has read. For an identity that comes again, it reads the team's copy, and replaces that if the files have had an equal one. That write names a revision, and the copy is read again after a 412.

**Cost.** With `--keep`, 20 to 60 bytes of the command's memory for each span, and a read for each 2,000 that come again.

**Test.** `test_an_import_that_keeps_saves_the_last_…` in `faults/test_rescue.py`.
