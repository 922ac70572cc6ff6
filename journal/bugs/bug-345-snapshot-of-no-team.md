# Bug 345: A snapshot across teams could name no team

A model tester found it. After `{"limit": 0, "snippets": false}`, `at` found 0 of 8 spans, and `after` all of history.

**Cause.** Nothing was wanted of any team, so none was asked. The empty token still counted as whole, and every team passed for one that was made later.

**Fix.** The last round asks each team that has not answered yet (`read/across/mod.rs`). `unknown_fields` had a like mistake: it asked further teams at their newest snapshots, and now keeps to the reply's.

**Cost.** That request now takes a barrier for each team.

**What is left.** An empty token that 0.3.0 gave out can't be told from that of a cluster without teams.

**Test.** `the_cheapest_search_across_teams_names_a_snapshot_of_each` in `tidewrack/tests/contract/instants/pieces.rs`.
