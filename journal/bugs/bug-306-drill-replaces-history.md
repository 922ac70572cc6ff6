# Bug 306: a drill of `accept-loss` on a copy replaced the original's history

**Found by** a model tester, on real processes.

**How it showed.** The drill ran at a drained founder's address. As production restarted node by node, each deleted its ledger and joined the drill. They answered with 100 of 150 spans.

**Cause.** A forced history outranks the real one, and had the same cluster id, which was all that told them apart.

**Fix.** A node that has gone through a loss keeps the epoch's mark in its data folder, and puts it on its calls and replies. Another hears it only if its own bucket has that mark (`bucket/border.rs`).
A node also changes no bucket that lacks its own mark, so the drill's folder is harmless with production's URL.

A check before a member deletes its copy was not enough. Routes, heartbeats and votes would still have followed the higher term.

**Test.** `a_drill_on_a_copy_is_followed_by_no_node_of_the_original`, in the simulation.

**Cost.** After a loss, short messages are 18 bytes longer, and a node that watches the bucket reads one more record in each round. Every node that answers `accept-loss` needs the bucket, and one that has missed the loss needs it once before it hears the others.

**Left.** Nodes of 0.3.0 pass over the mark, and a loss that they accepted has none. Messages of over 64 KiB carry none, apart from heartbeats.
