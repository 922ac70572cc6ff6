# Bug 249: `@tool` missed the fields `input` and `output` of a tool's span

**Found by** a model tester, on real processes, with a checker written from the manual.

**How it showed.** `@input:alpha` found a tool's span by its attribute `input`, and `@tool:alpha` did not, sealed or not.

**Cause.** The rule looked at the aliases' listed keys, and not at the field of the alias's own name. The project's oracle had copied that.

**Fix** (`spans/src/query/fields.rs`). Both count. Nothing stored changes.

**Found beside it.** A span that is named as a GenAI event is taken for one, and a resource's fields are never mixed. Both are meant, but the manual did not say so, and now does.
Log records are stored as spans, so the name is all that the first rule can go by.

**Test.** `the_fields_input_and_output_of_a_tools_span_belong_to_the_call` in `contract/tools.rs`. The tester's script showed the same miss without the fix.
