# Bug 312: A write that had timed out on a paused node undid a later version

**Found by** a model tester, on real processes.

**How it showed.** OpenTelemetry's exporter sent spans through a proxy to a paused node, and gave up. Another node acknowledged new versions with the same ends. When the first woke, the old ones replaced all 10.

**Cause.** The gateway took an open connection for a client that still waits. `Tidewrack-Revision` [guards against that](bug-236-late-command-behind-a-balancer.md), but no SDK sends it, and gRPC lacks it.

**Fix** (`cluster/src/write/standstill.rs`). A node takes its pulse every 200 ms, by the steady clock and the wall clock. A gap of 500 ms is a standstill. A request is in doubt if it arrived before the end of one, or within twice its length after it, up to 2 s. Its commit says that it has seen nothing, so the ledger lets it replace no copy with the same end. If it would, the client gets a 503, and the refusal is logged for `accept-loss`. New spans, later ends and exact resends are saved as usual.

[Bugs 469](bug-469-cut-off-gateway.md) to 471 were other ways to the same loss. The check comes before each proposal that may replace a copy, and takes the pulse itself, so it covers a request that was under way, whichever task wakes first. Spans, log records and annotations share that code, over HTTP, gRPC and MCP. No record or message changes.

**Turned down.** Letting such a request replace what the node had seen before it stood still. That spares some retries, but needs each team's sequence number as of each standstill.

**What stays.** A node can't know how long a proxy or the network has held a request. One that they deliver late to a node that runs, or over 2 s after it woke, is taken as new. Only the revision guards against that, and against a late administrative change.

**Cost.** For up to 2 s after a standstill, or after its clock is set forward, a node refuses writes that replace a version with the same end. An idle node wakes five more times a second.

**Tests.** `faults/test_standstills.py`, for spans over HTTP and gRPC and for annotations. All fail on 0.3.0.
