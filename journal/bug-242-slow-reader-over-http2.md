# Bug 242: A steady slow reader is cut off over HTTP/2

**Found by** a model tester, on real processes.

**How it showed.** 19 of 19 readers of a 490 KB trace. HTTP/1.1, a window of 16 MiB and 14 kB/s were whole.

**Cause.** The fix of [bug 186](bug-186-steady-slow-reader.md) counts only the progress of a full socket (`api/server/connection.rs`). When the stream's window blocks, the second of two queued quanta gets over 10 s old.

**Open.** No fix was tried yet, and it has no test. A sketch: count the stream's progress too.
