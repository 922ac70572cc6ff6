# Bug 358: a call that two spans record counted twice

A model tester found it. Anthropic's client records its own span beside any tracer's, OpenLLMetry instruments both the Agents SDK and its client, and an MCP server repeats the agent's tool.

**Cause.** A span was judged alone, and each of the two is right when it is the only one.

**Fix.** The coordinator reads the calls around the spans that may be such, pairs them by the response's id or the parent, and takes `@call` from one of each (`cluster/src/read/repeats/`).
Conditions on `@call` get a `NOT` of those spans. Counts take them apart, with blank fields. Sources are sent nothing that 0.3.0 does not know.

| Not chosen | Why |
|---|---|
| Decide at ingest | The two arrive in different requests, and even from different processes |
| Drop a known kind of span if its trace has another call, by `TRACE` | It has no limit of size, but hides a payment through a plain MCP client beside a local tool |
| Count distinct ids | Not every tracer has one, some servers give out few, and it mends no sum or page |
| Compare all calls | Each count would read every call. The columns exist to avoid that |

**Failed attempt.** At first any count stopped if its newest 2,000 calls had no pairs. A small team that had just turned one instrumentation off then kept its doubled totals.

**Cost.** A search that names `@call` makes one more search, for such spans. If its team has them, a count reads up to 50,000, at about 15 µs each. If there are more, and the newest 2,000 have no pairs, it stops there.
A count by model of 100,000 small sealed calls took 3 ms of CPU without ids, 47 ms with ids, and 750 ms with pairs (a debug build, three nodes, warm caches).

**At any size.** That fix read at most 50,000 spans, and older calls counted twice. Since format 7 [sources judge their own calls](../repeats.md).

**Test.** `two_spans_of_one_call_count_once_and_two_calls_twice` in `crates/tidewrack/tests/contract/calls.rs`, and the two tests after it. `test_old_calls_that_two_spans_record_count_once` in `faults/test_stored_calls.py` has more calls than that.
