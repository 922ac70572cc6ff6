# Bug 328: after `accept-loss`, a version that got a 412 had destroyed a flushed span

**Found by** a model tester, on real processes. It was a known issue of 0.3.0.

**How it showed.** One node crashed with the spans of some requests, and without their refusals. The others were then lost. The refused later ends stood, and the flushed versions were gone.

**Cause.** A part without a refusal counted as maybe acknowledged. But a refusal is a later record, so its absence proves nothing.

**Fix** (`write/gateway.rs`, `found/sift.rs`). A part says that its request named a revision. Such a request is acknowledged only with a receipt in each of its extents, and without one it is listed as `refused`.
That covers earlier tries in other extents. A 401 from the ledger is now logged as a 412 is, since a loss may take the revocation. The mark is a value of `Request::seen`, which 0.3.0 stores and never reads, so it needs no new format.

**Not taken.** Listing the committed version that an unproven later end replaces. No import could bring it back, since a later end always wins. And an unproven request now names no revision, so it may take effect.

**Left.** Parts from a gateway of 0.3.0 or earlier have no mark, and are judged as before. Listing all of those would hide acknowledged spans. A holder that lacks the refusal of a 401 saves that request, if the revocation is lost too.

**Cost.** A write that names a revision takes one more round to the holders, and gets a 503 if a writer fails just after the commit. If it was acknowledged and all holders of its receipt are lost, it is only listed.

**Tests.** `test_a_holder_that_lacks_a_refusal_…` in `faults/test_refused_stays_refused.py`, and `a_request_that_names_a_revision_…` in `found/tests.rs`.
