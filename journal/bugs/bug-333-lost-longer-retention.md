# Bug 333: if a longer retention was lost, the spans that were saved under it were destroyed

**Found by** a model tester, on real processes.

**How it showed.** A retention was raised in an outage of the bucket, and old spans were sent. The group went on from its checkpoint. None of them stood, and none was listed.

**Cause.** Only the ledger knew the retention. The replay and the first tick judged by the old one, before the operator could repeat the change.

**Fix** (`found/expiry.rs`, `node/rescue/look.rs`). A receipt has the retention and the cutoff of its commit. A request with a span from before a lifted cutoff always had a receipt, and now the first 64 after the change do too.
If the last receipt that the ledger lacks keeps more, the leap brings that retention, and the report names the team. That also keeps flushed spans which have aged since. A shorter one is never taken on.
A longer retention is also checkpointed before it returns, if the bucket answers.

0.3.0 ignores what follows a note, and the payloads of these calls. The leap gets the retention in its checkpoint. So no format is needed, and no command has a new effect.

**Not taken.** Listing the spans. Ticks drop an object that is past the cutoff, so that needs a new format, and flushed spans would still expire.

**Second fix** (`node/admin.rs`). With the bucket down and no write after the change, nothing that remained showed it. Unless the checkpoint is there within 1.5 s, the node now commits a request without spans, which gets such a receipt.

**Left.** That request is made only once the format is raised, since 0.3.0 was never tested with an empty one. A write shows nothing if its gateway, writer or asked holder runs 0.3.0. And the change is still acknowledged if neither the bucket nor any writer can take it. Bugs 464, 466 and 467 came of the first fix.

**Cost.** One more round for those 64 requests, and up to 20 bytes in a receipt. A longer retention waits up to 4.5 s for a checkpoint.

**Tests.** `test_a_lost_longer_retention_…` and `test_a_longer_retention_is_in_the_bucket_…` in `faults/test_retention_after_loss.py`. What is left in format 5 shows in `faults/test_before_the_raise.py`.
