# Bug 367: `--follow -n` gave no place to go on from

**Found by** a model tester, on real processes. 0.3.0 has it.

**How it showed.** A watcher that took one hit at a time got the first span five times. The guide's example missed a payment whose other span was saved later.

**Cause.** A full page has a cursor even if nothing follows, an empty last page was not printed, and no option took a cursor. The example matched only the payment's span.

**Fix** (`cli/search.rs`). The command asks whether more follows before its last line, prints an empty last page, and takes `--cursor`. The example has both conditions in `TRACE`.

**Test.** `a_follower_that_stops_…` and `the_guides_follower_…` in `crates/tidewrack/tests/cli/values.rs`.
