# Bug 57: The recipe for one team imported nothing, or stripped live spans

Found by a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| Pasted whole, it printed "Imported 0 spans" and exited with 0 | `key create` ran before the scratch node listened, and the later steps went on | The recipe waits for `status`, and each later step needs the one before |
| Live spans lost the protobuf fields that this release does not know | JSON had no form for them, and the imported copy was saved last | `export` and `trace --json` ask for them in the member `tidewrackUnknownFields`, which the JSON reader takes back |

An option to export protobuf would have left the default lossy. The API writes the member only on request, since strict parsers refuse unknown ones.
The reader takes only fields that are unknown, or it could be given spans that nothing had counted.

## Cost

Unknown fields come back after the known ones of their message. Files that were exported earlier don't have them.

## Tests

`faults/test_rescue.py`. The seeded traces of `round_trip` in `tidewrack/tests/cli` have unknown fields in scopes, spans and attributes.
