# Bug 519: parallel calls counted as one

A model tester found it. Ten overlapping calls with answers of equal length counted as one. The fix of bug 358 had caused it.

**Cause.** Any tracer's span was paired with any span of Anthropic's client beside it, and many spans could lose to one.

**Fix.** Only an id, or parent and child with equal tokens, joins two spans. A group takes no span that one of its members excludes, such as by another id (`repeats/pairs.rs`).

**Cost.** A tracer's span without an id that only runs beside the client's counts too, and the reply has a hint. An earlier test wanted one call there, and now wants two.

**Test.** `calls_are_paired_one_to_one_and_a_doubt_is_told` in `crates/tidewrack/tests/contract/calls.rs`.
`a_tracer_without_ids_beside_the_client_records_the_same_call` there shows what is left, and is expected to fail.
