# Bug 364: a date without dashes was read as nanoseconds

**Found by** a model tester, on real processes. 0.3.0 has it.

**How it showed.** `"start": "20200101"` covered all history, and as `end` none.

**Cause.** Only numbers of 10 to 16 digits were refused.

**Fix** (`api/search.rs`). So are those that spell a year, month or day of this century, or a time with a fraction. The message gives that day in RFC 3339.

**Not taken.** Refusing all short numbers, which are valid times in the contract. `2000` stays one, and a leading 0 makes any other so.

**Test.** `a_date_without_dashes_…` in `crates/tidewrack/tests/cli/values.rs`.
