# Bug 56: The rescue by `export --since` got nothing out, or too little

Found by a model tester.

## How it showed

With the bucket emptied, `export --since 1h` stopped after 0 traces, though `search` listed 50 unsealed ones. After a restore it succeeded, and left out
a task of three hours that had just been acknowledged.

## Cause

`export` reads each trace whole, which asks every segment. And `--since` goes by start time, which says nothing of when a span was saved.

## Fix

`export --unsealed` streams `GET /v1/unsealed`: one snapshot without its segments (`cluster/src/read/snapshot.rs`). It is an array of requests of a few
megabytes each, so that a cut shows and `import` needs little memory. A time bound on traces would have mended only the first half.

Spans that were sealed after the last checkpoint are in no tail and in no restored cluster. [Bug 160](bug-160-last-seals-before-a-restore.md) added them to the export.

## Cost

One more route. The command keeps the whole reply in a temporary file before it prints it.

## Tests

`faults/test_rescue.py` runs the manual's block for both cases, in place of `--since`. `test_manual.py` runs the other blocks, but for installing.
`round_trip::the_unsealed_spans_are_exported_whenever_they_started_and_no_others` has several pages, and traces that are partly sealed.
