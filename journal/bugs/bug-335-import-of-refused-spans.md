# Bug 335: the plain `lost-and-found import` saved refused spans

**Found by** a model tester, on real processes. The manual warned of it.

**How it showed.** After the manual's import of all, a later end that had got a 412 stood in place of the acknowledged version.

**Cause.** An empty selection meant every reason. A refused request could also be listed under another: as `uncommitted` if its extent was closed, or as `unchecked`.

**Fix** (`node/found.rs`, `found/sift.rs`). `refused` and `revoked` outweigh the other reasons. An import leaves them listed, and exits with 1, unless it names the span, its version or the reason.

**Cost.** None.

**Tests.** `test_an_import_of_all_leaves_out_…` in `faults/test_refused_stays_refused.py`. The first test of `test_lost_and_found.py` expected an import of all to save a refused span. It now expects that only with `--reason`.
