# Bug 471: Pipelined writes outlast the doubt after a pause

**Found by** a model tester, who tried to break the fix of [bug 312](bug-312-write-from-before-a-pause.md).

**How it shows.** 150 writes wait on one HTTP/1.1 connection to a paused node. About 130 of them undo later versions.

**Cause.** A request counts as arrived when its turn on the connection comes, and by then the 2 s of doubt are over.

**Open; no fix was built.** A connection could be closed after a request that was in doubt.

**Test.** `faults/scripts/pipelined_writes_outlast_the_doubt_after_a_pause.py`, which is expected to fail.
