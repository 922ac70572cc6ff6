# Bug 330: one bad bit destroyed the later batches of its extent

**Found by** a model tester, on real processes.

**How it showed.** After a power cut and a lost majority, 2 of 19 sound requests stood, and none was listed.

**Cause.** A start kept a stream only up to its first gap, and erased the rest. Holders were compared by length, and nothing read a journal back, so copies could rot one by one in a long outage.

**Fix.** The journal keeps the records behind a gap. A holder takes each record from any other (`tails/copy.rs`), and reads back and mends what has waited for a minute (`write/scrub.rs`).
`accept-loss` takes the spans behind a hole out one by one (`index/src/tail/salvage.rs`, `found/committed.rs`), and saves those whose digests agree. No format changed.

**Left.** Text that was first sent in the damaged record is gone, so the spans that shared it are only listed. If that is an extent's first record, which has the resource, they are usually all.
No node has those bytes any more, so no repair can work. Only records that share nothing would avoid it, and a conversation's history would then be logged again with each call.
For cut-off updates in a group that kept its majority, see bug 532.

**Cost.** `accept-loss` reads every journal through. In an outage a node reads up to 16 MiB/s of its own.

**Tests.** `losses/rot.rs` in the simulation, where `a_span_that_shares_its_text_…` is expected to fail, `salvage.rs` in the index's tests, and `a_corrupt_record_costs_no_other_and_can_be_mended`.
