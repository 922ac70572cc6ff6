# Bug 576: `import` failed for a label beside the spans

A model tester found it. `"metadata": {"trace_id": …, "attributes": …}` counted as a rejected span. The fixes of bugs 486 and 514 had caused it.

**Cause.** An id, or two of a log record's members, were proof wherever they stood.

**Fix** (`otlp/json/strays.rs`). They are enough only in a list, or in a document that has no list of resources. Elsewhere it takes one of OTLP's times too. A trace id with attributes is not enough in a list either, nor is an id beside a group's own list.

A lone object without a time counts too if it has a body and a severity, or both ids, a name, and attributes, events or a kind.

**Cost.** One that has only ids and a name is the same bytes as a label, so it is only named as an unknown member. A list of labels with span ids still counts.

**Test.** `a_label_beside_the_spans_is_no_span` in `crates/tidewrack/tests/cli/files.rs`. `import_fails_for_a_lone_span_that_has_only_ids_and_a_name` there is expected to fail.
