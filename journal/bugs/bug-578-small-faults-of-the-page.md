# Bug 578: the page showed small things wrongly, and lost some input

Model testers found these in Chromium.

| How it showed | Fix |
|---|---|
| An empty value was "(none)" in the counts, and two spaces looked like one | It is "(empty)", as in a table, and spaces stay |
| -0.0 was 0.0 | It has its sign |
| Escapes were decoded in prose that starts like JSON | Only if no words stand between its strings |
| A span stayed marked after its annotation was removed | A query with `@note` is asked again after each change |
| The arrow keys skipped the rows between two spans with one id | The waterfall knows its row, not only the id |
| An unknown role was "user" in a transcript | It is "other role", with its name |
| A click on a count, a bar or a filter dropped a typed query, and Download ignored it | Links apply to the typed query, and Download asks for a search first |
| A queued annotation that was refused lost its text | The banner has its name, value and comment |
| `1.0` was saved as an integer | A number is sent as it was typed |

**Left.** A chart's line for the key NaN may lack points once the chart is cut at 10,000, as its caption then says. No query finds NaN alone.

**Tests.** The last five in `crates/tidewrack/web/test/screens.test.js`, the last two in `annotating.test.js`, and `typed.test.js`.
"the line of NaN has all its points too" in `screens.test.js` shows what is left, and is expected to fail.
