# Bug 611: `import` dropped strays with a `start_time`, and log records inside a span

A model tester found it in the fixes of bugs 575 and 576, before any release. Neither was saved, and `import` exited with 0.

**Cause.** Outside a list, only OTLP's names for times told a span from a label. Inside a span, only spans were looked for.

**Fix** (`otlp/json/strays.rs`). `start_time` and `startTime` are times too. An object with a body and a time counts as rejected inside a span, as it does inside a log record.

**Later.** A log record among a span's `events` was saved as an event, without its body. Any body of an event or a link now counts as rejected, and so does one with a severity anywhere inside a span.
A link with `startTimeUnixNano` no longer counts, unless it has a span's name, kind, events or end too.

**Cost.** Under an unknown member of a span, an object with a span's id and `startTimeUnixNano` is taken for a span, though it may only refer to one.

**Test.** `import_fails_for_what_is_out_of_place` in `crates/tidewrack/tests/cli/files.rs`.
