# Bug 404: A table across teams failed as soon as one text was long

A model tester found it. `export --table` with a key across teams ended in a 400 that asked for `--team`.

**Cause.** The request for long texts ignored each hit's team.

**Fix.** They are read team by team, each at its own part of the search's snapshot (`cli/export/texts.rs`).

**What is left.** An export of whole traces still needs `--team`. OTLP has no place for the team, and `import` would join traces with equal ids.

**Test.** `a_table_across_teams_has_each_teams_own_long_texts` in `tidewrack/tests/cli/export.rs`.
