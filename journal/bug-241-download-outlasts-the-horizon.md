# Bug 241: A download of over 11 minutes is cut once its segments are rewritten

**Found by** a model tester, on real processes.

**How it showed.** A trace of 89 MB was read at 103 kB/s, its team sent three more spans, and another trace was deleted at 750 s. It was cut at 770 s, 2 of 2. All four controls were whole.

**Cause.** `read/trace.rs` plans again at the download's sequence number, which `Snapshot::take` refuses below the cursors' horizon.

**Open.** No fix was tried yet, and it has no test. A sketch: let a reader hold the horizon.
