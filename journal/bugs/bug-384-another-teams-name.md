# Bug 384: a change with another team's `?team=` was made in the key's own

A model tester found it for deletions and annotations. OTLP over HTTP did the same.

**Cause.** Only the extractor of reads looked at `team`.

**Fix.** All of them call `Team::enter_named`. An administrative route refuses `team` as an unknown parameter.

**Cost.** A write that names its team takes one more round to the ledger.

**Test.** `test_no_route_ignores_another_team_or_an_unknown_parameter` in `faults/test_slips.py`, which fails on 0.3.0.
