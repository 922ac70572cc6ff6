# Bug 97: SIGTERM cut requests after 10 s

**Found by** a model tester, on real processes.

**How it showed.** A client that read a trace at 2 MB/s got 26 of 48 MB, and the node exited with 0. A slow upload was cut likewise.

**Cause.** The server waited 10 s for its connections, whatever their progress.

**Fix** (`api/server/`). It waits for all of them. Requests already have deadlines, and a client that stalls is dropped. That left these, by reading:
- A refused body that keeps coming, and new calls of an HTTP/2 client that ignores GOAWAY, could have held the stop up. Both are ended after 10 s.
- A closing connection got 250 ms even if its last bytes had not fitted the socket. It gets the usual 10 s.
- A window update that meets a closed socket resets it, and loses the end of the reply. After a long HTTP/2 reply the node waits for the client to close, or to be silent for 10 s, and at most for 60 s.

The report also named a wait of 32 s while a machine was replaced, and stalls of 6-9 s in bursts. A later tester could not repeat the first, and did not try the second. Nothing here addresses them.

The first was tried once more after [bug 98](bug-98-two-machines-of-one-name.md) was mended. A second machine took a name, and the old one ran on for 15 s and was then killed. Twelve clients sent writes, searches and
status requests to all four for 45 s. The slowest reply was a 503 from the new machine after 2.8 s, and no other machine took over 1 s. A machine that wakes from a pause was not tried.

**Cost.** A stop takes as long as the slowest reader, and the node hands its work over only then.

**Tests.** `a_stopping_node_finishes_a_trace_that_is_being_read` in `faults/test_starts.py`, and `contract/stopping.rs`.
