# Bug 368: after a retry, `search` left out its warning

**Found by** a model tester, on real processes. 0.3.0 has it.

**How it showed.** With the first URL down, a sum that counted values twice came without its hint.

**Cause.** A retry asks for fewer hits, so the answer took several pages. Only the first has a hint, and the last one's was printed.

**Fix** (`cli/search.rs`). The first page's hint and unknown fields are kept.

**Test.** `a_search_that_asks_again_keeps_its_hint` in `crates/tidewrack/tests/cli/values.rs`.
