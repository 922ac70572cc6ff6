# Bug 75: the gRPC exporter dropped a large span from afar

**Found by** a model tester, with the Python SDK.

**How it showed.** A span of 20 MB from 40 ms away got DEADLINE_EXCEEDED after 10 s at an idle node of 1 GiB.

**Cause.** A stream's window was 64 KiB, since a thousand waiting requests may each send one before they have a permit. It stayed so afterwards, which made 320 round trips.

**Fix** (`api/server/windows.rs`, `http2.rs`). While a body is being read that has passed 1 MiB and 250 ms, its connection's windows are 1 MiB. The span now takes 2.3 s, and one of 60 MB 6.1 s.
What other streams of such connections send early is counted against memory that all share, and a stream that passes it is refused in a way that gRPC retries.

Ideas that were dropped:
- Wide windows for all: the waiting requests could hold a gigabyte.
- Widening one stream: h2 has no call for it. hyper can't even change a live connection's windows, so h2 now serves HTTP/2 directly.
- A fixed number of wide connections, or a reservation for each: a few slow clients could keep them from everyone else.

**Cost.** Up to 15 MiB more in buffers at 1 GiB, and 1 MiB for each such body. Under overload, a request that waits beside one may be refused sooner.
From 40 ms away a body still moves only about 10 MB/s, so one of 100 MB needs a longer timeout than the SDK's.

**Tests.** `the_grpc_exporter_delivers_a_large_span_from_afar` in `faults/test_large_inputs.py`, and `api/server/tests.rs`.
