# Bug 344: `lost-and-found show` denied that an annotation was listed

**Found by** a model tester, on real processes.

**Cause.** It looked only at `otlp`, which an annotation lacks.

**Fix.** It prints `annotation` then (`tidewrack/src/cli/found.rs`), at no cost.

**Test.** `test_annotations_behind_a_rotten_record_are_listed_and_expire` in `faults/test_left_behind.py`.
