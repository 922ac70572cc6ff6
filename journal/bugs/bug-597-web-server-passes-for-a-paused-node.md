# Bug 597: `upgrade` took a web server for a paused node

**Found by** a model tester, on real processes.

**How it showed.** A restored node's HTTP port was an old node's peer port. `upgrade` got a 409, which called that node paused.

**Cause.** The check of bug 499 took whatever accepts a connection and does not greet for a paused process.

**Fix** (`mesh/src/net/peer.rs`). After a second it sends a line of HTTP, which a running server answers or hangs up on. Closing the connection's one half was turned down: a proxy before a paused node may hang up on that.

**Cost.** A program that ignores that line too still passes for a paused node.

**Test.** `a_server_that_waits_to_be_spoken_to_…` in the mesh's `tcp.rs`.

`a_server_that_reads_all_and_answers_nothing_…` shows what is left, and is expected to fail.
