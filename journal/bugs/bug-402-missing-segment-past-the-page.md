# Bug 402: One missing old segment refused searches for the newest spans

A model tester found it. In 10 of 64 teams, a top 20 that lay in a sound segment got the 503 that names an older one.

**Cause.** A wave asks segments on the chance of needing them, and any call's fault failed the search.

**Fix.** A source that fails is given up, with all that come after it, and the call's earlier sources are asked again (`read/failures.rs`). Its fault is raised only if the page does not end before it, and its directory does not rule it out.
The same holds for a corrupt segment, a closed tail that no holder answers for, and a bucket that is down. If the fault names no object, the later half of the call is given up. No message has changed.

**Cost.** One more round for a search that meets such a source.

**What is left.** In an outage of the bucket, a cached segment can still be given up with an uncached one in the same call.

**Test.** `a_missing_segment_fails_only_the_pages_that_reach_it` in the simulation's `snapshots/needless.rs`.
