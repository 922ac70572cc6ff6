# Bug 346: A deletion cut a list, and the reply looked whole

A model tester found it. A trace was deleted and the log sealed during `GET /v1/annotations` or `GET /v1/unsealed`. The 200 had about 180 of the trace's 500 annotations, or 2 of its 40 spans.

**Cause.** When data moves, a reader goes on in a newer view, which lacks what was deleted or has expired since. Each reader had to notice that by itself. That of annotations did not look, and that of spans looked only for its last span.

**Fix.** One `Stream` (`read/stream.rs`) is behind traces, outlines, transcripts, exports, unsealed spans and every list of annotations. It alone plans them again, prolongs their snapshots and renews their deadlines.
Under one sequence number spans can only leave, so the rest of a reply is whole just if it has as many as it had. After a move that follows a deletion or an expiry, the stream counts the rest, and fails if any is missing.
It goes by the old cutoff, so expired spans that are still stored fail nothing.

`export --unsealed` read spans and annotations from two snapshots. It now passes the first reply's `Tidewrack-Snapshot` as `at`.

**Tried first.** Unsealed spans still failed for the deletion of a sealed trace: its segment was rewritten, and its spans then counted as unsealed. After a move the stream now keeps to the sequence numbers of its extents. Keeping the ids of the traces that were sent was considered, but those have no bound and say nothing of expiry.

**Cost.** A reply of over 8,192 spans or annotations is counted once, beside its first pieces.

**What is left.** A list of unsealed spans may fail for any deletion if the team's extents were sealed out of order. Later *pages* still hide what was deleted since, as the docs say. MCP's `list_fields` takes a new snapshot for each page, and its cursor misses no field that stays.

**Test.** The tests in the simulation's `snapshots/streams.rs` replace, delete, expire and seal between the pieces of each stream, with both kinds of key. `pages_are_of_one_snapshot_or_refused_whatever_happens_between_two` in `tidewrack/tests/contract/instants/pieces.rs` does so for cursors. Also `unsealed_spans_and_annotations_are_of_one_snapshot` in `tidewrack/tests/cli/export.rs`.
