# Bug 42: Without the bucket, writes were refused after 42 MB

**Found by** a model tester, on real processes. One team sent 4 MB/s to three nodes of 1 GiB during an outage, and 86 of 288 writes were refused. The docs promise 24 extents.

**Cause.** A retired tail stays in memory for 20 s, so that its seal need not rebuild it, and writes wait for that memory. This holds writers to the pace of sealing,
and did so even when no seal could get anywhere.

**Fix** (`cluster/src/worker/outage.rs`). A seal lets its tail be dropped once it has waited half a second for the bucket, or has failed. A large seal also has its tail in use while it
uploads, for 30 s if the bucket fails. So it first writes an empty record to each endpoint, which covers a bucket that still answers reads. A smaller seal, or one that has begun, tries that write
whenever it has taken another half second; the first version lacked this, and failed the test's second half. A seal that stores nothing no longer keeps the other tails for longer.

**Turned down.** The node's own verdict on the bucket takes 10 s, in which a quick writer fills its memory several times. Stopping uploads that stall would keep a slow store from ever getting a segment.

**Cost.** A seal of over 1 MiB takes one more small PUT, and slow seals take up to two a second on each node. With a store that takes over half a second for that, more tails are rebuilt.
A seal that is already uploading when the outage begins still keeps its one tail for up to 30 s. The bucket has one more small record for each node, which nothing reads.

**Test.** `tails_that_wait_for_the_bucket_hold_up_no_write` in the simulation, with a bucket that answers nothing and with one that answers only reads. Before, the tenth write of 60 was refused.
