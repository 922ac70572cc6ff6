# Bug 611: `import` dropped strays with a `start_time`, and log records inside a span

A model tester found it in the fixes of bugs 575 and 576, before any release. Neither was saved, and `import` exited with 0.

**Cause.** Outside a list, only OTLP's names for times told a span from a label. Inside a span, only spans were looked for.

**Fix** (`otlp/json/strays.rs`). `start_time` and `startTime` are times too. An object with a body and a time counts as rejected inside a span, as it does inside a log record.

**Left.** A log record among a span's `events` is saved as an event, without its body. A link or another reference with a span's id and `startTimeUnixNano` counts as rejected, though all is saved.

**Test.** `import_fails_for_what_is_out_of_place` in `crates/tidewrack/tests/cli/files.rs`.
