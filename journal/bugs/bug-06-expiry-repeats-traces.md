# Bug 6: With a retention, paging by trace listed traces twice

Found by a model tester.

## How it showed

Oldest first, pages were `[1..5], [1..5], [6..10]` once the first spans of page 1 had expired.

## Cause

A later page leaves out the traces that match before its cursor, and looked for those matches under the newest cutoff.

## Fix

The cursor names the listed traces that go on past it (`read/listed.rs`), and later pages leave those out. Its room is bounded, so it also notes the first hit whose trace found none, and gets a 410 once that has expired.

Two plans were dropped on paper:

- **Look back under the first page's cutoff.** The ledger drops an expired segment at once, and a seal its expired rows, so the rows would have to be kept for 11 minutes longer. That is more than
  the stated time to erase them under a short retention. It is also wrong: a trace whose first match expired before its page came would count as listed, and never be shown.
- **A 410 as soon as the cutoff passes a listed hit.** In a team at its retention that is every cursor, within seconds.

## Cost

Oldest first by trace, a page makes one more search, for which of its traces go on, whenever more than 24 are in question. Cursors are longer. With over 2,048 open traces at the cutoff, or over 24 and
a retention that is cut meanwhile, a cursor could get a 410 within its 10 minutes. That broke promise 2, and was [bug 115](bug-115-cursor-expires-early.md), whose fix has replaced all this.

A model tester also found MCP's replies over their budget, because of the cursor. A long one now starts with a short one that names nothing, and MCP keeps only that if it must.

## Test

`instants::a_trace_is_listed_once_though_its_first_span_expires_between_pages`, and the one after it, in the contract tests.
