# Bug 471: Pipelined writes outlast the doubt after a pause

**Found by** a model tester, who tried to break the fix of [bug 312](bug-312-write-from-before-a-pause.md).

**How it showed.** 150 writes wait on one HTTP/1.1 connection to a paused node. About 130 of them undo later versions.

**Cause.** A request counts as arrived when its turn on the connection comes, and by then the 2 s of doubt are over.

**Fix** (`api/server/socket.rs`). For the doubt after a standstill, a request of HTTP/1 counts as arrived with the one before it, unless the socket was seen empty in between.

**Turned down.** Closing the connection after a 503 misses a queue that begins with new spans.

**Cost.** After a standstill, a client that pipelines has its updates refused until its queue has run empty once.

**Test.** `faults/scripts/pipelined_writes_outlast_the_doubt_after_a_pause.py`, which fails without the fix.
