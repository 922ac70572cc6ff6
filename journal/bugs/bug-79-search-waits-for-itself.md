# Bug 79: A lone search waited behind itself

Found by a model tester. The page near the memory limit was seen by a model developer.

## How it showed

On an idle cluster a pattern, or `@tool:needle`, with a count got 429s after 2-3.5 s, every time. The page alone and the count alone were answered.

A page of 35 to 65 hits with names of 1 MB got 429s too, where results may take 59 MiB.

## Cause

Each call to a searcher had an account of its own. The page's call was served, and the count's waited for the pool or for memory until it had used up its 1.9 s.

A page is held by its plan, and again by each wave that is gathered. Each had its own permit, and one was refused for what the others held.

## Fix

A call carries its request's name, and the parts on a node share a clock that stands still while any of them is served (`engine/src/request.rs`).
Waits are measured by that. The accounts stay apart, so a page still goes before its own count.

What only a request's own permits keep from it is lent by the root, up to four times the share (`Permit::try_ensure_beside_own`). Beyond that it gets a 400.
Replies to other nodes had the same mistake, as did the wait for room for marks, and a read of the disk cache did not count as being served.

## Cost

One more lock for each slice on the pool, and two for each call. Not timed.

## Test

In `faults/test_long_searches.py`: `a_lone_pattern_does_not_wait_behind_itself`, `a_lone_count_of_tool_calls_does_not_wait_behind_itself` and
`a_lone_page_near_the_memory_for_results_is_answered_or_refused_for_good`. In the engine, `a_part_that_waits_for_its_own_request_is_not_overdue`, `a_reply_does_not_wait_…` and `a_request_counts_as_served_…`.
In the simulation, `a_search_is_not_overdue_for_waiting_on_the_room_…`.
