# Bug 359: `@call.tool` kept its prefix before a backslash

A model tester found it. `execute_tool App\Tools\Search` counted as another tool than `App\Tools\Search`.

**Cause.** It was on purpose: escapes are read by how a text starts, so the rest of a name might have words that the index lacks.

**Fix.** The prefix always goes. The index has the name both as it is and with its escapes decoded, which are also the two readings of the rest. They can differ only if the rest starts like JSON and has escapes at two depths.

**Cost.** See [bug 355](bug-355-missing-tokens.md) for stored spans.

**Test.** `one_span_tells_its_call` in `crates/tidewrack/tests/contract/calls.rs`.
