# Bug 347: An exported table mixed two copies of a span, and cut expiring texts

A model tester found it. Of 200 spans that were replaced during `export --table`, 100 rows had the new text beside the old attributes, and 100 a cut text. The status was 0.

**Cause.** Long texts are read by a second request, which took a new snapshot. A text was known by its first 2,000 bytes and its length.

**Fix.** `POST /v1/export` takes the search's snapshot as `at` (`cli/export/texts.rs`). A row whose span is gone by then is left out, and counted on standard error.
An export may outlast its snapshot, or meet a node of 0.3.0. It then reads the newest copies, and asks with `after` whether any was saved since. Only that fails it.

**Tried first.** `at` was a parameter of the URL. Release 0.3.0 ignores those on this route, but refuses an unknown member of the body.

**Test.** `a_table_has_the_texts_of_the_copies_that_were_found_and_leaves_out_those_that_are_gone` in `tidewrack/tests/cli/export.rs`.
