# Bug 577: the page mixed up teams, spans and columns

A model tester found these in Chromium. The fixes of bugs 426, 422 and 360 had caused the first, second and fourth.

| How it showed | Cause | Fix |
|---|---|---|
| A tab whose key was revoked answered from another team | It fell back to the key that the browser remembers | It shows the refusal until it is given a key (`key.js`) |
| A draft was saved on another span | It kept the menu's choice | It takes the span's id when its trace is left, and the menu shows that (`notes.js`) |
| An annotation for another team's link was saved on one's own trace | Only reads named the team | Saves do too (`api.js`) |
| Only rows with a NaN had the column `non_finite` | A download had all of a hit's members | It names its columns (`download.js`) |

**Tests.** "a revoked key does not give way…" and "a download's rows have the same columns…" in `crates/tidewrack/web/test/screens.test.js`; "a draft stays with its span…" and "an annotation for another team's trace…" in `annotating.test.js`.
