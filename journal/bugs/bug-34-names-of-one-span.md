# Bug 34: One request took a node of 1 GiB to 1.8 GiB

Found by a model tester, who also saw that a key of invalid UTF-8 was counted before its repair.

## How it showed

A span of 6 MB had 400,000 values under a key of 2,000 bytes. Alone it got a 400. Beside 200 spans of 1 MiB it was let in, and its 800 MB of
`outer.inner` names were built and copied into the log record.

## Cause

The allowance for names belonged to the request, while parts and turns to index were sized by the spans' own bytes.

## Fix

Each span and resource now knows how many bytes of names it makes. A quarter of that is added to its size where parts are cut and turns are
taken, by the writer and by a replay.

One span can't be cut, so it has a limit too (`spans/src/otlp/allowance.rs`). Twice its and its resource's names, three times their size and twice the
request must fit in 880 MiB. Giving each span only its own allowance would have been simpler, but would refuse requests that were saved safely.

Names under a key of over 64 KiB count twice. Without that, 340 MiB under a random key of 1 MiB took 1,348 MiB, since the record doesn't compress them.

These are the peaks on three nodes of 1 GiB, through the seal, once each, in a debug build on a busy machine:

| Request | Names, MiB | Most resident, MiB |
|---|---|---|
| 83 MiB | 345 | 898 |
| 251 MiB | 182 | 637 |
| 246 MiB | 180 in each of five spans | 782 |
| 246 MiB, with 61 of random words in the span | 90 | 681 |
| 124 MiB of random words in the span and its resource | 118 | 693 |
| 86 MiB | 170 under a random key of 1 MiB | 708 |

The second got three 503s in a row while the machine was busiest, and a 200 in the next run.

## Cost

The limit is fitted to measurements, and is no proof. It holds on larger nodes too, which could save more, because any node must be able to replay a span.

## Tests

`limits::a_span_borrows_no_more_names_from_its_request_than_a_node_can_hold` in `spans`, and `split::tests::a_part_is_sized_by_the_names_that_its_spans_make`.
