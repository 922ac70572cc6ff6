# Bug 141: Wide HTTP/2 windows starved a connection's other uploads

Found by a model tester.

## How it showed

Ten exports of 3 MB shared a channel of 10 Mbit/s. Eight were refused as too slow, again and again. The fix of [bug 75](bug-75-grpc-window-too-narrow.md) brought that in.

## Cause

gRPC's C core sends a whole window of one stream before the next. With windows of 1 MiB each stream paused for over 3 s, and the pause was timed by stream.

## Fix

A waiting body shows a sign of life whenever the connection's other bodies have moved a quantum (`api/server/windows.rs`). An upload still has 2 minutes in all.

## Test

`test_exports_that_share_a_slow_connection_all_arrive` in `faults/test_large_inputs.py`.
