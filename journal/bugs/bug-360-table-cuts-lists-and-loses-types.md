# Bug 360: an exported table cut lists, and made numbers text

**Found by** a model tester, on real processes. 0.3.0 has it.

**How it showed.** A list of 12,000 token ids lost 2,000, and its whole column became text. One NaN did the same to a column of scores.

**Cause.** A hit has the mark of a cut, and a double that JSON can't hold, as strings among its values. The table took them for text.

**Fix** (`cli/export`). A hit's `non_finite` gives the places of such doubles. A cut list is known by its length, and is read from the span before the columns' types are chosen.

**Cost.** A span with such a list is read twice.

**Left.** A node of 0.3.0 sends no `non_finite`, so a NaN that it returns still makes its column text.

**Test.** `odd_values_keep_their_types_at_every_exit` in `crates/tidewrack/tests/cli/values.rs`.
