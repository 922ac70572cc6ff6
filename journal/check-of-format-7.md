# Two independent checks of format 7

The testers were models that had written none of it. They ran real nodes of `3e18bbed` and a little later, so the changes after the first run at full size had no such check.

## Slots, roles, the sheet, repeats and stacks

22,816 answers were compared with those of 0.4.0, of which 15,068 were not empty. They came from tails, seals, stacks and lean rewrites, with odd values, thousands of fields, giant spans and 510 MB of real traces.
They went through deletion, expiry, replaced spans, snapshots, cursors, killed nodes, mixed releases, the way back and the raise. After erasure, no marked text, name, entry or bound was left in the bucket or on a node.

| Found | State |
|---|---|
| A pattern or `:*` tries a whole column of ids, even beside a rare word: 142 CPU-ms for 6 | Open. A bound on the column's length would send rare patterns back to reading every span, so the choice must be by cost |
| Numbers and lists as a response's id pair otherwise than in 0.4.0 | In the changelog |
| Corrections of repeats are keyed without the start, so two spans with one id in a trace share theirs. Release 0.4.0 dropped both | Open |
| A key that starts with the roles' mark can match an alias. One that 0.4.0 saved is missing from `/v1/fields` | Open |
| 150,000 pairs that are split across sources are counted exactly, at 9 CPU-s a search | Open |
