# Reading OTLP without generated types

## The problem

Every ingested byte passes the OTLP reader, and CPU per byte is a headline figure. The reader also has to do three things
that the generated types (opentelemetry-proto on prost) can't: replace invalid UTF-8 instead of failing the request, keep
unknown fields, and stay inside a memory reservation made before it starts.

## Options

`crates/spans/examples/otlp_speed.rs` runs both sides. One core of an AMD EPYC, best of five, on a shared machine at a load
of about 10 on 32 cores. MB/s of protobuf, or of JSON for the JSON rows.

| | aider | livemcpbench | tau-bench |
|---|---|---|---|
| our reader: check | 10,574 | 17,991 | 12,746 |
| our reader: check, then walk every value | 8,443 | 12,984 | 9,450 |
| generated types: decode only | 5,576 | 6,465 | 5,911 |
| JSON to protobuf, ours | 2,383 | 1,420 | 1,685 |
| JSON to a serde_json tree, which would still have to be encoded | 1,524 | 1,319 | 1,290 |
| protobuf to JSON | 1,834 | 1,689 | 1,719 |

The machine's noise is large: an earlier run gave 5,740 for livemcpbench's second row and 3,531 for its third. The ratios held.

I expected speed to decide it, and it doesn't. Agent traces are mostly long strings, so every reader runs near the speed of
copying, and all are far faster than indexing. What decides is memory and behaviour:

- A span is a slice of the request, so a 256 MiB request takes 256 MiB. Decoding takes that again, and storing spans as
  they were sent would then need encoding them.
- JSON is converted inside its own buffer, since protobuf is nearly always the shorter. A node of 1 GiB has 333 MiB for ingest,
  so with a second buffer the largest legal request would not fit. The exception is a list of long strings, whose length
  prefixes outgrow their quotes and commas; the buffer then widens by 1/256.
- Both readers and the writer work in steps of about a millisecond, so they share the CPU pool fairly.

## Normal form

Protobuf lets a singular field occur twice, merges repeated messages, and lets a oneof's members override each other. Applying
those rules in every reader would slow each and invite disagreement: text that is indexed but not shown. So checking notices
such a message, which is rare, and rewrites it once. Later readers assume the simple form. Property tests compare the rewrite
with prost's result.

`values` validates UTF-8 a second time to get a `&str` without `unsafe`. That is part of the gap between the first two rows.

## Inputs that multiply

Checking alone is linear, but what follows it is not. A 1 MB key over a list of a million entries is a terabyte of field names,
and a 60 MB resource shared by a million scopes is hashed a million times. Considered:

- *Cutting names at 16 KiB*, since no query can name a longer one. That still leaves 16 GB for a million entries.
- *A limit per span.* Any constant allowance is multiplied by the number of spans.
- *A limit per request*, of 16 MiB plus four times its size. Chosen. It is a limit that OTLP doesn't have, and its error names it.

The writer multiplies too: a control character takes six bytes of JSON, so one 64 MiB span can be 384 MiB. The first writer
was recursive and filled one buffer. It became a stack machine that yields bounded parts, and ran no slower.

## One bad value

The first reader failed the request at any value of the wrong type or range, as protobuf's JSON parsers do. But the JavaScript SDK
takes a time given in nanoseconds for milliseconds, and writes a number of 25 digits. A 400 is not retried, so one such value
lost a batch of up to 512 spans. (I expected the same of 2^64, but version 3.2 writes that as a double.) Considered:

- *Coercing*: saving the integer as a double, clamping the time. The span would not come back as it was sent, and nobody would be told.
- *Dropping the attribute and keeping the span.* A search would then miss a span that was acknowledged.
- *Writing a marker into the protobuf*, for the second reader to reject. One place would count, but a marker that carries its
  cause can be longer than the JSON it replaces, and the conversion is in place.
- *Taking the span back out of the output* when its object closes. Chosen. The same works for a scope or a resource, whose
  members may come after its spans, and costs a stack of at most three entries.

Protobuf follows the same rule, since a span's length says where the next one starts. A request still fails when the lists
that hold the spans are something else, because then the loss can't be counted.

## Log records

A record becomes a Span message in the reader, so nothing after it knows about logs. Adding it to its span as an event was the
alternative. But records usually arrive before their span, which may never come, and a saved span is only ever replaced whole.

The id is a hash of the record's fields and of its resource and scope. A random one would make a second span at each retry.
The observed time is hashed too: two equal messages in one tick of a coarse clock may differ in nothing else.
