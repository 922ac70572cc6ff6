# The tail

A span must be searchable when it is acknowledged, so the writer indexes as it goes. That work sits on every ingested
byte, the tail lives only until it is sealed, and a replica must be able to rebuild it when the writer dies.

Figures are from `crates/index/examples/measure.rs`: one thread's CPU time on a 32-core EPYC under a load of 45-110 from
other builds, which made the same run vary by a third.

## No inverted index

This was the first design. [tail-pages.md](tail-pages.md) has why links between equal terms were added to it.

The tail is a dictionary and a flat array of term numbers. Adding a token is one lookup and one store. Lists of
positions would add a scattered write to each token, to speed up searches that are few: the array is scanned with SIMD
for a phrase's rarest word, and the other words are read off beside it. We did not build the lists, because the scan is
already short. In a tail of 40 MB of distinct text:

| search | median CPU |
|---|---|
| absent term, or an id that it lacks | 1 µs |
| an id that it has | 0.3 ms at most |
| newest 20 of a common word | 0.1 ms |
| rare phrase of common words | 1.6 ms |
| count of a common word | 1.9 ms |

The dictionary keeps each term's count and first position, so the scan for a rare term starts there and stops at the
last one. Tokens of up to twelve bytes are their own key. Lookups are done a piece at a time, after fetching all their
slots, so that the cache misses of one-off ids overlap.

## Two levels of identity

A piece's identity includes the tokens before it (`seams.md`), but the log record should not wait for the tokenizer.
So preparing a batch finds *texts*, by their bytes alone, and indexing turns texts into pieces. The record holds each
text once per extent, and depends on no token. Texts are compared byte for byte. Long strings are remembered by a
seeded 128-bit hash, since their escaped form is not kept. Nothing that is written depends on a seed.

| ns per input byte, in the first version | prepare | index | seal | log record, as a share of input |
|---|---|---|---|---|
| real | 1.4 | 0.8 | 1.9 | 4.1% |
| typical | 1.4 | 1.2 | 3.4 | 6.8% |
| no repetition | 5.6 | 6.1 | 19.1 | 33.7% |

[ingest-cost.md](ingest-cost.md) has what was gained since. Indexing now takes about 3 ns a distinct byte, so a full tail
takes an eighth of a second.

The record's zstd level, on typical traces: -1 gives 8.1%, **1** gives 6.7%, and 3 gives 6.4% but made preparing 38%
slower. Level -1 was not measurably faster, and each byte goes to at least two other machines.

Sealing reorders text by trace. That makes a trace one round and few requests (18 on average in a 4 GB segment), and spans
come back at over 500 MB a second. So it can reuse the record's compression only for long stretches of one span.

## What went wrong

**Searches waited for large spans.** Appending and indexing held the tail exclusively, for up to a second on a 20 MB
span. Now a batch is prepared under the shared lock, added in one short step, and indexed in steps that can stop inside
a span.

**Replicas numbered positions differently.** Indexing took all waiting resources first and then all waiting spans. The
writer indexes after each batch and a replica after many, so their streams differed. Each was right by itself, and even
sealed to the same bytes, which is all that the tests compared. But a hit found on one holder failed when its snippet
was hedged to another; a load test of the whole cluster found it. Indexing now goes batch by batch, and the tests
compare the hits themselves.

## Limits

- A tail takes about 2.8 times its distinct text in memory, and about 330 bytes for each span with no text.
- Some steps outlast a millisecond. Cutting one value, or lifting one string, is a single step: 91 ms for 20 MB of
  Chinese, and up to 16 ms in 4 GB of typical traces. Doubling the dictionary is another, of up to about 20 ms.
