# Bug 571: `export --table` had calls twice, and hid the hint

A model tester found it. 4,000 calls gave 5,200 rows, a status of 0 and no warning.

**Cause.** Bug 570 made the rows. `export`, `search --follow` and the page's download dropped every hint, and `search` all but the first page's.

**Fix.** The commands tell each hint and unknown field of any page once (`Warnings` in `cli/search.rs`), and the download shows a hint.

**Nearby.** `search --follow` got a 410 if its reader took over ten minutes for a burst of several pages. A temporary file for them was worse, and is gone again (bug 610).

**Tests.** `a_table_and_a_follower_tell_what_their_pages_warn_of` in `crates/tidewrack/tests/cli/export.rs`, and "a download's rows have the same columns…" in `crates/tidewrack/web/test/screens.test.js`.
