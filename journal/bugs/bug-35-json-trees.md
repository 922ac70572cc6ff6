# Bug 35: MCP calls of 128 KiB took a node to 2.1 GiB

**Found by** a model tester: 200 clients called `read_value` with 15,700 small objects in `_meta`.

**Cause.** The protocol's library parsed each body into trees of 10 MB before any door, and kept them while the tool waited and ran. No account held that
memory. `POST /v1/search` made such a tree on the event loop too, though it dropped it at once.

**Fix.** A body whose trees could pass 64 KiB passes the door, reserves their memory, and is read on the pool within the request's deadline
(`tidewrack/src/api/trees.rs`). The library now answers a tool's call at once with an empty result, and the tool runs after the trees are gone. Repeats in
`count_by`, the one list of a valid search that had no limit, are dropped there. Parsing a query, listing and reading values, and encoding a reply no longer wait for the pool without limit.

**Rejected.** Dropping `_meta` inside the tool is not enough: the library keeps a copy of the client's capabilities, which can be any JSON.

**Cost.** A long body passes the door twice. If it is refused the first time, that is an HTTP 429 and not a tool's result, since the call has not been read.

**What is left.** Operators' bodies are read on the event loop, and so are teams' short ones. Decoding an ingest request waits for the pool outside its deadline, behind steps that are now bounded.

**Test.** `contract`: `appetites::a_flood_of_mcp_calls_that_carry_many_small_objects`.
