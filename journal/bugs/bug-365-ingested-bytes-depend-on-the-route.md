# Bug 365: `ingested_bytes` depended on a request's compression

**Found by** a model tester, on real processes. 0.3.0 has it.

**How it showed.** 75,780 bytes counted as 286,600 when sent plain, and rightly with gzip. A team's limit counted in the first way.

**Cause.** A request that was passed on unopened counted for its length. Any other counted its resource again for each scope and part.

**Fix** (`write/split.rs`). The gateway measures the request once, as protobuf, and shares that out among its parts. The limit uses the same measure.

**Left.** What was counted before stays counted.

**Test.** `a_request_counts_for_its_length_however_it_is_sent` in `crates/tidewrack/tests/cli/values.rs`.
