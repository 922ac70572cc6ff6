# Bug 242: A steady slow reader was cut off over HTTP/2

**Found by** a model tester, on real processes.

**How it showed.** 19 of 19 readers of a 490 KB trace at 7 to 12 kB/s. HTTP/1.1, a window of 16 MiB and 14 kB/s were whole.

**Cause.** The fix of [bug 186](bug-186-steady-slow-reader.md) counted only the progress of a full socket. When the stream's window blocked, the second of two queued quanta got over 10 s old.

**Fix.** A reply's debts count from when the one ahead was paid (`Arrears` in `api/server/bodies.rs`). Each stream has its own, so a slow one does not excuse a stalled one.
Clients open their windows in steps, as TCP does, so a quantum of a reply gets the 30 s of a full socket (`connection.rs`).

**Cost.** An HTTP/2 client that stops reading holds its reply for 30 s, not 10, within the lobby and its team's share of downloads. One whose steps are over 190 KB must still read faster than 6.6 kB/s.

**Test.** `a_slow_reader_of_http2_gets_its_whole_reply_but_does_not_excuse_a_stalled_one`.
