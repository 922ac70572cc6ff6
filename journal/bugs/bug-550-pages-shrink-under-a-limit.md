# Bug 550: An export of a limited team hardly moved

**Found by** a model tester, as a lead, and reproduced by the model that fixed it.

**How it showed.** `export --table` of 50,000 rows took 34 requests and 1.1 s of CPU. Under a limit of 10 ms a second it made 1,900 in two minutes, used more CPU than that, and had not finished its listing.

**Cause.** After any refusal the command asked for an eighth of the hits, in case the node lacked memory, and each success only doubled that. A limit refuses about every other request, so pages fell to one or two hits.

**Fix.** A refusal that names the limit leaves the page as it is (`cli/pages.rs`). That goes for `search` too.

**Cost.** None.

**Test.** `test_an_export_that_meets_its_teams_limit_keeps_its_pages_large` in `faults/test_access.py`.
