# Bug 27: Spans in an older protobuf field were dropped with a full success

Found by a model tester.

## How it showed

OTLP 0.15 to 0.18 have `instrumentation_library_spans` and `instrumentation_library_logs` in field 1000 of a resource. Three spans sent there got an
empty 200, and none was saved. So did a bare ResourceSpans as the body.

## Cause

Every field but 2 was taken for a part of the resource, which is dropped when it has no spans. Unknown fields of the request and of a log record had
no place to be kept either. Only JSON named what it ignored.

## Fix

Field 1000 is read like field 2, as are the older names in JSON. A sender may write each item in both fields. Spans then have one identity
anyway, and a log record counts as often as the field with more of it has it. Ignoring field 1000 beside field 2 would be simpler, but would lose what only it holds.

Unknown fields that are not kept are named in the partial success.

Earlier releases stored field 1000 inside the resource when field 2 was there too. So spans that pass between nodes are read without this rule,
or such a resource would bring more spans than were asked for.

## Cost

A sender of a later OTLP with a new field in its log records now gets a warning with each reply.

## Tests

`older` in the tests of `spans`.
