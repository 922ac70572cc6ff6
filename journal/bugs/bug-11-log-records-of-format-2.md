# Bug 11: Log records of format 2 were doubled by a resend, and `@event.name` missed them

The changelog admitted both. A model tester reproduced them. The first is fixed, and the second for records with a body or a severity.

## How it showed

A record with `"scope": {}`, a span id of zeros or fields out of order became a second span when it was sent again after the upgrade from `751130b`.
`@event.name` found only the records that were saved after it.

## Cause

Format 2 hashed a record's bytes for its id, and format 3 their canonical form. Format 3 also began to store the event's name as an attribute.

## Resends

Old spans can't be given today's ids, because the observed time is hashed and not stored. Computing the old id of an incoming record would only
catch a resend in the same encoding.

So the gateway reads the spans that have a record's trace and start time and no duration (`cluster/src/earlier/read/former.rs`). A saved span still has the
bytes that were hashed, and the incoming record supplies the observed time. If the two give the span's id by the old rule, and the record's by today's,
the record is left out (`spans/src/otlp/earlier.rs`). The old span is not replaced, since that would remove the proof.

Merges keep no mark of a span's format. But an upgrade stops all nodes, so only what was saved before the node started can be of format 2.
Records that start later need no read. `import` now sends records to `/v1/logs`, so that they are checked too.

Records that format 3 has doubled already stay doubled.

## `@event.name`

It now takes `name` as a mixed field, in spans of the shape that a record was given: no duration, kind, status, events or links, fields in order, and
`body` first or a severity last. No segment is rewritten.

This can't be exact. Format 2 stored the same bytes for a record as for such a span sent to `/v1/traces`, and only the id could tell, which takes the lost
observed time. I tried the id for records with only one time, but a search reads a span without its resource, which is hashed too. So:

- An old record with neither body nor severity is like any span of no duration, and is found only by `@name`.
- A span of just that shape that an earlier release saved is taken for a record. SDKs give every span a kind. A new span is not: its trace id is
  moved behind its other fields, which changes nothing that it says.
- That move also hit an old record that came back by `export` and `import`, which was [bug 117](bug-117-event-names-of-format-2.md).
- `/v1/fields` lists only fields that are stored.

## Cost

A team's first log request at a node takes a snapshot. One with records that start among what was saved before then is also a search, and needs the
bucket. `@event.name` reads the spans whose `name` alone matches, and a count by it reads all matches of no duration. None of this was measured.
Clusters that never had format 2 paid for the search too, and refused such records in an outage. [Bug 118](bug-118-late-logs-in-an-outage.md) narrowed it.

## Test

`release::log_records_of_format_2_are_found_by_event_name_and_never_doubled`, on a folder that `751130b` left with sealed and unsealed records.

## The limits in 0.3.0

Records that commit `751130b` saved have ids of another kind, which sets three limits:

- `@event.name` misses those with neither body nor severity, since they were stored exactly as a span of no duration is. `@name` finds them.
- Sending one again adds nothing, also in a team that has imported it. The exceptions are an imported event with neither body nor severity, and a record that the team was sent before the import.
- That check reads the team's spans. So records that start no later than those which a team had before format 4, or than the last record that it has imported, can get a 503 while the bucket is down.
