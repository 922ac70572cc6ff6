# Bug 331: deleting one trace erased other traces' spans that were kept raw

**Found by** a model tester, on real processes.

**How it showed.** 17 sound requests were kept raw behind a damaged one. All were gone after one trace that they shared was deleted.

**Cause.** A raw object's entries are whole log records.

**Fix.** Since [bug 330](bug-330-records-behind-a-gap.md), such spans are saved or listed one by one. A raw object of 0.3.0 is taken apart at its next rewrite (`found/tidy.rs`); that path has no test of its own.

**Cost.** None. A record that has its checksum and can't be decoded is still raw, and any deletion erases it.

**Test.** `the_spans_behind_a_rotten_record_are_saved_or_listed_one_by_one`.
