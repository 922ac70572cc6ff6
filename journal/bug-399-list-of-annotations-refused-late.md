# Bug 399: A list of annotations was refused after 6 s

A model tester found it, with a slow barrier and a bucket that hung. This file is about the lists; the same number covers small writes.

**Cause.** The reader renewed its deadline before each page, the first too.

**Fix.** Lists use [the one stream](bug-346-deletion-cuts-a-list.md), which renews only once it has given a piece out.

**What is left.** A transcript and a long list of fields still renew after each part that they have read, before they send anything.

**Test.** `a_list_of_annotations_that_has_waited_is_refused_in_time` in the simulation's `snapshots/streams.rs`.
