# Bug 493: `import --keep` replaced the team's own spans and annotations

**Found by** a model tester, on real processes. The first fix of bug 462 caused it, and no release has it.

**How it showed.** Two nights' exports were imported with `--keep all`. Whatever the team had that equalled the first file's copy got the second's, with exit status 0.

**Cause.** The command took equal content for proof that an import had saved it.

**Fix.** It [sends one copy of each identity](bug-462-import-keeps-its-first-copy.md), and never a write that replaces.

**Test.** `an_import_that_keeps_replaces_nothing_…` in `crates/tidewrack/tests/cli/files.rs`.
