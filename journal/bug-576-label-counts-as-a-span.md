# Bug 576: `import` failed for a label beside the spans

A model tester found it. `"metadata": {"trace_id": …, "attributes": …}` counted as a rejected span. The fixes of bugs 486 and 514 had caused it.

**Cause.** An id, or two of a log record's members, were proof wherever they stood.

**Fix** (`otlp/json/strays.rs`). They are enough only in a list, or in a document that has no list of resources. Elsewhere it takes one of OTLP's times too. A trace id with attributes is not enough in a list either, nor is an id beside a group's own list.

**Cost.** A lone stray without any time, under an unknown member of a sound request, is only named as that member. A list of labels with span ids still counts.

**Test.** `a_label_beside_the_spans_is_no_span` in `crates/tidewrack/tests/cli/files.rs`.
