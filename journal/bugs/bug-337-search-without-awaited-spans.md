# Bug 337: a search gave a 200 without spans that waited for a damaged object

**Found by** a model tester, on real processes.

**How it showed.** With an object of the lost and found missing, a search had 5 old versions and lacked 15 new spans.

**Cause.** Searches waited only for whole objects that were due, and nothing replayed `unchecked` spans.

**Fix.** A search is refused if such a span may be within its times (`found/awaited.rs`). The leader replays `unchecked` spans once their check succeeds (`write/found.rs`). Bugs 530 and 531 followed.

**Cost.** Those searches get a 503 until the object is back or the spans are discarded. A search that overlaps an object with `unchecked` spans reads it.

**Left.** An exact resend of the older version, between the segment's return and that replay, is replaced by the replayed one.

**Tests.** `a_missing_object_of_the_lost_and_found_…`, `a_missing_leaf_…` and `no_search_lacks_an_unchecked_version_…` in `losses/listed.rs`.
