# Second readings, numbers and whole values

A Python repr such as `failed\nAssertionError` does not start like JSON, so its escape stayed, and the word was indexed as
`nassertionerror`. In one set of real traces `Invoking` found none of its 14 spans. Decoding every backslash would lose `new`
in `C:\new`. So such a value has two readings, and a phrase may stand in either, but not partly in each.

Sizes and times are from `crates/index/examples/measure.rs` with arguments `64 8 0`: one thread of a 32-core machine under a load
of 25 to 70. Times are CPU for appending, indexing, sealing and merging, the least of seven runs.

## A second reading is one more value

It has the same field, and no place in the message. Its pieces are those of the first reading, except where a backslash
starts an escape with a letter. Such a piece gets a twin with the same bytes and one more bit in its mode. Seal, merge and the
matching of phrases did not change, since no phrase leaves its value.

- **The old cuts hold for both readings.** Each lies after a separator that ends any escape it is part of, or before a character
  that no escape holds. A test compares the pieces' tokens with those of the whole value, on text that is dense in escapes.
- **`\"`, `\'`, `\/` and `\\` alone make no twin.** Decoding them only drops a backslash before another separator.
- **A twin keeps the raw bytes.** They compress against the original, and a snippet can try the first reading before the second.
  Otherwise a search for a word near `C:\new` might show a line break in the path.

| | stored before | after | ns a byte before | after |
|---|---|---|---|---|
| agent-prism | 9.61% | 12.58% | 2.45 | 3.22 |
| aider | 7.16% | 7.32% | 3.00 | 3.11 |
| livemcpbench | 8.04% | 9.29% | 2.55 | 3.21 |
| tau-bench | 4.14% | 4.14% | 1.91 | 1.94 |
| all four, 139 MB | 6.83% | 7.18% | 2.67 | 2.92 |
| generated, 600 MB | 14.57% | 14.93% | 4.73 | 4.93 |

These include the terms of numbers, below. Most of the cost is postings: in livemcpbench they went from 3.02% to 3.94%, and the
text only from 3.81% to 3.92%.

Two other ways were not built. Both tokens at one position would cost less, but an escape can change the number of tokens, and a
phrase could then mix the readings. Indexing only the surroundings of each escape would need over a thousand tokens on each side
to keep long phrases exact, and those pieces are shared anyway.

## Numbers are terms that sort

`@tokens:=5e2` must find the integer 500 and the double 500.0, but not the string `500`, and must tell 2⁵³ from 2⁵³ + 1. So each
number has a term made of the greatest double not above it, and the rest. These terms sort as the numbers do, so a range of
numbers is a range of the terms table. An integer's term follows its digits, and keeps a phrase from running into the next
integer. That lets many numbers share a piece.

The first version gave every double a term. It looked free, since none of the traces above has an embedding. On 2,000 spans with
1,536 random doubles each, it was not:

| | stored | MB a second |
|---|---|---|
| doubles not indexed | 40.7% | 123 |
| a term for each | 165.4% | 17 |
| **terms for an array's first 16, and one marker for the rest** | 42.3% | 108 |

A search that meets the marker in its field reads the span. Counting one double in those 34 MB takes 0.4 s.

## Whole strings are checked, not indexed

A term for each value's hash would add some twenty bytes that don't compress to every distinct id, so it was not built. The
text's words narrow the spans, their recipes give the values with the right number of tokens, and each distinct one is compared
once per batch of rows. On the 139 MB, a count of `@gen_ai.request.model:="gpt-4o"` (2,454 spans) takes 4.3 ms over HTTP, against
2.0 ms for the phrase. The first 20 take 1.6 ms against 1.4.
