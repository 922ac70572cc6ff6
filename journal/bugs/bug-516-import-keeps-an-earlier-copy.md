# Bug 516: `import --keep` saved an earlier copy over a running span

**Found by** a model tester, on real processes. No release has it.

**How it showed.** The team had running spans, and the files had a finished copy and then a corrected one. For 407 of 900 the finished one stood, with exit status 0.

**Cause.** The two went in separate requests, and the second kept what the first had saved.

**Fix.** The command [sends one copy of each identity](bug-462-import-keeps-its-first-copy.md).

**Test.** `an_import_that_keeps_replaces_nothing_…` in `crates/tidewrack/tests/cli/files.rs`.
