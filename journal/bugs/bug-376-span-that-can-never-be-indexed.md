# Bug 376: A lone span within the limits got a retry hint on every try

**Found by** a model tester, on real processes.

**How it showed.** A span of 66 MB had 5.55 million keys under one of 45 bytes. Each try took its writer to 960 MiB, and was stopped with a 503.

**Cause.** The [limit on a span's names](bug-34-names-of-one-span.md) counted their bytes, and not their number.

**Fix** (`spans/src/otlp/allowance.rs`). Twice the names, five times the span and its resource, and 36 bytes for each key must fit in 880 MiB. Otherwise the request gets a 400 as it is parsed.

These are the peaks before the fix, on three empty nodes of 1 GiB, once each:

| Million keys | Outer key, bytes | Span, MiB | Peak, MiB | Reply | Now |
|---|---|---|---|---|---|
| 4 | 45 | 45 | 833 | 200 | 200 |
| 4.5 | 50 | 55 | 902 | 200 | 200 |
| 5.55 | 1 | 63 | 676 | 200 | 200 |
| 5.55 | 25 | 63 | 895 | 200 | 200 |
| 5 | 45 | 57 | 912 | 200, and for the tester a 503 once other teams had written | 400 |
| 5.1 | 50 | 63 | 960 | 503 | 400 |
| 5.55 | 45 | 63 | 961 | 503 | 400 |

Calling a write hopeless when it is stopped would need no estimate. But that 400 would also come when other teams' tails were the cause, and an SDK would drop the span.

**Cost.** The limit is fitted to these figures, and holds on larger nodes too. It refuses a narrow band of spans that an empty node could save.

**Tests.** `a_span_with_millions_of_keys_has_less_room_for_their_names` in `spans`.
