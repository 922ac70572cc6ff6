# Bug 74: The commands could not finish what the API answers

Found by a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| A search of 44 s was started on each node, and failed after 90 s | The commands waited 30 s, and a read may take 60 | They wait 75 s while the node [is alive](bug-73-paused-node.md) |
| A team with span names of 6 kB could not be exported | Pages always had 10,000 hits | `search` and `export` share `cli/pages.rs`, which asks for an eighth on each further try, and when a 400 says to ask for fewer hits |

Shrinking on every 400 would repeat a search of a minute five times. Shrinking only on that one was not enough: the tester's script then got 429s for
a minute, since a page that is just within the limit may never find its memory free.

## Cost

The first page of such a team is searched in vain. After a retry, pages take a few doublings to regain their size.

## Tests

`test_the_search_command_gets_an_answer_that_takes_over_30_seconds` and `test_export_writes_a_team_with_long_names` in `faults/`, and
`export::pages_shrink_for_a_node_that_is_only_ever_busy_for_large_ones` in `tidewrack/tests/cli`.
