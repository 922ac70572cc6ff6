# Bug 575: spans inside a span were dropped uncounted

A model tester found it. A span under another's `children`, or in its `events` after a late bracket, was not saved, and `import` exited with 0. 0.3.0 has it too.

**Cause.** The fixes of bugs 514 and 515 looked for strays only outside spans, and never under `parent`.

**Fix** (`otlp/json/strays.rs`). Inside a span or a log record, and under a document's own `parent`, an object with a span's id and a start time counts as rejected. So does one with a body and a time inside a log record.

**Cost.** Two comparisons for each member of JSON. Only unknown members and those of links are looked up.

**Test.** `import_fails_for_what_is_out_of_place` in `crates/tidewrack/tests/cli/files.rs`.
