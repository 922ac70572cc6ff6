# Bug 676: In an outage of the bucket, a few large losers filled a node

**Found by** a model tester, on real processes. The third fix of [bug 443](bug-443-loser-of-a-lost-version.md) caused it, and no release has it.

**How it showed.** The bucket was down, and running spans of 60 MB came after their finished selves. After five or six, the node refused every such span, other teams' too.

**Cause.** The seal of an extent with only losers used to write nothing, so it did not wait for the bucket. Now it copies them, and held them in memory while the upload was tried again.

**Fix** (`worker/losers.rs`). Before it copies the losers of an extent of over 1 MiB, it waits until the bucket takes a write, as other seals do. A node makes one such copy at a time.

**Attempt.** At first it only waited. A tester showed that twenty teams' losers were then all read at once when the bucket came back slow, and took a node of 1 GiB to 1.9.

**Turned down.** Taking a seal's slot too. The copy may wait for memory that only other seals can free.

**Cost.** One small write before such a copy, and its seal waits for other teams' copies. By a reading of the code, a copy that must rebuild a giant tail can wait for memory that those seals hold, until it is given up and tried again.

**Tests.** `a_large_loser_is_not_read_into_memory_…` and `a_node_copies_one_large_loser_…` in the simulation's `losses/losers.rs`.
