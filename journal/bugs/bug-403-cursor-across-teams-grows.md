# Bug 403: A cursor across teams grew until paging ended in a 400

A model tester found it. With 41 teams, of which one kept older spans, the cursor reached 64 KiB on page 26.

**Cause.** A team's cursor got a gap whenever the page began before its cutoff. Across teams the page may be another team's, so that held on every page and round.

**Fix.** A gap that starts inside the last one extends it (`read/listed.rs`). Two gaps between which the team has shown nothing become one.

**What is left.** A team that has a hit on a page, and whose cutoff then overtakes that page, still adds about 45 characters.

**Test.** `a_cursor_does_not_grow_for_teams_whose_cutoffs_are_past_its_pages` in `tidewrack/tests/contract/instants/pieces.rs`.
