# A count that was off by one

On `0aff76ba`, a fuzzer outside the repository reported 46 spans where its oracle had 45, for `@tool:=send_money` counted by status, amid faults and changes of retention.
That run and its seed were lost. **The oracle was wrong.**

| Suspect | Evidence |
|---|---|
| The faster measures of `c4b743f1`. This was the first guess, since an earlier commit had passed | Release 0.2.0 lacks them, and gives the same hits and counts on twelve fixed corpora of 1,000 spans |
| A race with retention or a fault | Four of those corpora are off by one with neither, before and after sealing |
| The oracle | Each extra span is a tool's span with a call in a message of `gen_ai.choice`. The [query language](../docs/conventions.md#mixed-fields) counts those, and the oracle was older than that rule |

An oracle that follows the docs agreed on all of 1,539 searches for `@tool:=`, over twelve seeds with 110 kills, 68 pauses and 68 changes of retention.
About one span in 3,000 tells the two oracles apart for that query, which would explain the earlier pass.

The old oracle also judged `TRACE` anew on later pages after an expiry, against the rules of [paging](../docs/api.md#paging).

## What the new oracle found

It also has computed fields, annotations and grouped measures, and found a real wrong answer. A later page keeps expired spans, so that it can judge `TRACE(...)` as the first did, and hides them by its filter.
The scan for a key such as `TRACE(@field)` had no filter, so its rows showed their values. It took a cursor, such a key, an expiry between pages, and either `TRACE` in the query or a search by trace, oldest first.

That scan now starts at the present cutoff. Judging keys as the first page did would also have been consistent, but would show text that has expired.
`a_later_page_groups_by_no_value_of_an_expired_span` failed before the fix. No release had the bug.
