# Bug 448: `team retention` erased listed spans and annotations without asking

A model tester found it, with a team whose only old spans were in its lost and found.

**Cause.** The preview counted with a search, which sees neither.

**Fix.** It also has `annotations` and `listed`, and the command asks if any of the three is above 0.

**Cost.** A preview reads the team's annotations and its lost and found. `--yes` needs no preview.

**Test.** `test_a_retention_asks_before_it_removes_annotations_or_listed_spans` in `faults/test_slips.py`, which fails on 0.3.0.
