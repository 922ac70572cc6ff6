# Bug 88: three admitted faults that did not show

**Found by** a model tester, in the project's own records, with no script. Each was then tried on real processes: three nodes of 1 GiB on a shared machine,
with the store at 30-100 ms and 0.5% failures. Nothing was changed for them.

## Refusals after over 5 s

Thirteen kinds of request were sent side by side for 9 s, each on a kept connection: a search, a count, a trace, its outline, values, fields, an MCP call, a deletion,
an unknown key, and writes of one span, of resends, of 100,000 spans, and of 20 or 120 MB. The client measured, so the times include sending the body.

| Frozen | Slowest refusal, with 20 MB on one core | With 120 MB, on three cores | With 120 MB, on one core |
|---|---|---|---|
| Two of three nodes | 3.51 s | 3.51 s | 3.51 s |
| The store | 4.47 s | 4.70 s | **6.08 s**, for a trace |

In the last column the nodes, the store and the client shared one core with each other and with other jobs. That reply was not traced, so a fault of the node's is not ruled out.
gRPC was not tried.

## Seconds without service after one failure

Eight teams each wrote and searched every 30 ms through two nodes. The third was frozen, each of the three in turn, and one was killed. The longest time without
an answer was 0.52-0.71 s for writes and 0.23-0.67 s for searches after a freeze, and 0.16 s after the kill. Tails were a few MB. A frozen zone, lost packets and a heavy load were not tried.

## Giant spans that can't be read back in time

A span of 62 MB of distinct words was read as protobuf and as JSON, searched for and listed: unsealed, sealed, and right after it was replaced and a node was killed.
All twelve requests were answered at the first try, the slowest in 1.0 s. The recorded 503s came from an unoptimized build, which was not tried again.
