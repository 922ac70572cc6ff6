# Bug 78: the page left matches unmarked or out of sight, and had misleading labels

**Found by** a model tester, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| No marks for patterns of mail or IP addresses, for `=`, or in arrays | The browser did the matching | The node does ([bug 76](bug-76-page-shows-wrong-event.md)) |
| No marks past a trace's 10,000th match | One page was read | All are, up to the waterfall's limit |
| The chosen row left the screen | Later pages added rows above it | It is followed if it was in sight |
| A bar said "70 spans" and opened "15 traces" | Its link kept the grouping | It opens spans |
| Names beside the counts were cut | The counts took the width | They wrap |
| Filters limited a trace's marks unseen | Only the list showed them | Both screens do |
| A field's only value could not be clicked | It was taken to cover every hit | It can |
| An unknown counted field read as the reason for no hits | Its box was gone | The box stays, with the note |
| Advice offered `TRACE( THEN foo)` | It moved a condition out of a `TRACE` | It does not |
| The raw view cut keys and had no scope | | It has both |
| A time in RFC 3339 in the address broke the histogram | It was read as an integer | It is converted |

A span could also open first without marks and then again with them. It now waits until the trace's matches are known.

**Cost.** A trace with over 10,000 matches takes one more search for each 10,000 before a span opens.

**Tests.** `web/test/marks.test.js`.
