# Bug 186: A steady slow reader was cut off

Found by a model tester.

## How it showed

A client that read a trace of 6 MB at 10 to 100 kB/s lost its connection after 4.2 MB, at every try. The documented least pace is 6.6 kB/s.

## Cause

A node sees progress only when its socket takes a write. Linux grew the send buffer to 4 MiB, and called it writable once a third was free.

## Fix

Client sockets keep about a quantum unsent, by `TCP_NOTSENT_LOWAT` (`api/server/socket.rs`). Debts count from when a full socket last took a write, since several quanta queue for it.

That alone still cut readers at 7 and 10 kB/s: their own TCP opened its window only after some 128 KiB. So a full socket gets 30 s (`connection.rs`), and readers at 7 to 100 kB/s are whole.
One with a receive buffer so large that its TCP reports nothing for 30 s looks stalled, as it would to any server.

## Cost

A client that stops reading holds its reply for 30 s, not 10. A fast download wakes the node more often; that was not timed.

## Test

`a_reader_that_is_slow_but_steady_gets_its_whole_reply`.
