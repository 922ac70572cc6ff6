# Bug 190: the page's marks were not always the node's matches

**Found by** a model tester, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| `REGEX("-1")` after 1,500 ones marked the ones and not the match | Only the first 1,000 places with the same words were looked at, and all were marked if none had the match's signs | A value's matches share 400,000 places. If those run out, places with other signs are not marked |
| `接続` in a sentence in NFD marked the whole sentence | Tokens of a run that is not in NFC have the place of the whole run | `first_match` finds the match in the normalised run and maps it back |
| `x64` in `C:\app\x64` had no mark | The page read `\x64` as one letter, and the match starts inside it | A match may start or end inside an escape |
| A dash or an emoji that Python had escaped had no mark in the raw view | Only JavaScript's spelling was tried | The gap between the words is decoded |
| A long pasted passage "can't be marked" | The page sent back the echoed query, which spells out both readings and so passed 1,024 tokens | It sends the query as it was typed |
| Nor could one inside `TRACE(...)` | The page took the conditions out of the echo | `query.js` splits the typed query by the node's rules for spaces, quotes and brackets |

**Cost.** A match in text that is not in NFC normalises its run again. A value with few matches may have up to 400,000 places looked at, as one with many already had.

**Tests.** "a match … is marked, and nothing else" those of a long passage, and "the conditions of … are those that the node reads" in `web/test/marks.test.js`.
