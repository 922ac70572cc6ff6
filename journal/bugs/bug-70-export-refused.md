# Bug 70: An exported trace could be neither imported nor posted

Found by two model testers.

## How it showed

A trace of 4,000 spans from two scopes that take turns, under a resource of 8 kB, was exported without complaint. `import` then saved nothing, and
`POST /v1/traces` gave a 400 about repetition.

## Cause

A reply is in order of time, so it opens a scope for each span. The parser charged the resource for each, though the index stores each distinct pair once.
`import` applied that limit of one request to a whole line.

## Fix

- The parser keeps the origins of large resources, and charges and builds each once (`spans/src/otlp/request.rs`).
- The JSON writer repeats a large resource after four new scopes, so that the reply pays for its distinct ones with its size.
- A file has no allowance. `import` makes requests that fit ([bug 72](bug-72-sound-lines-dropped.md)). A span whose names were let in only on the size of its
  request is sent alone, with padding in place of its neighbours (`allowance.rs`).

One limit is left for posting a trace whole. The names of nested values still may not come to more than 16 MiB plus four times the request, since that
bounds a node's memory. A trace that gathered more from many requests needs `import`.

## Cost

A resource of over 1 KiB is hashed once for each group of a request, and once for each origin of a reply in JSON.

## Tests

`round_trip` in `tidewrack/tests/cli` has seeded traces, and `test_an_exported_trace_can_be_posted_and_imported` the tester's.
`limits::a_huge_resource_is_shared_by_spans_but_not_by_endless_scopes` used one scope 10,000 times, and now has 10,000 distinct ones.
