# Bug 64: a revoked key still opened `/mcp` and gateways' doors

**Found by** a model tester. A node that had seen a key answered `initialize` and `tools/list` after it was revoked. A gateway never forgot
the key, so each search passed the team's door and was counted as the team's. No span was revealed.

**Cause.** A node forgot a key only when its own snapshot or commit was refused. Those calls take no snapshot, and a gateway's are taken elsewhere.

**Fix.** An MCP request that no tool has taken to the ledger has its key checked there, and a tool that is refused for its key gives an HTTP 401. A node forgets a key
when a search or a deletion fails for it, on whichever node.

**Cost.** `initialize`, `ping` and `tools/list` pass the door and take a round to the ledger, so they get a 503 without a majority. The first request with a
revoked key on each node still passes the door, and is counted, before it gets its 401.

**Test.** `contract`: `mcp::a_revoked_key_opens_nothing_on_a_node_that_has_seen_it`.
