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

## Volumes and the write path

About 20,100 counts were compared with a cluster of 0.4.0, and 516 with brute force too. None differed. Volumes answered for 51,500 segments in them, and left 8,300 to be counted alone.
They went through replaced spans, snapshots, deletion, expiry, a raise, a restore, missing and corrupt volumes, and nodes that were killed or frozen during builds and counts. A team that was deleted during a build left nothing.
Five runs of the history check on six or nine nodes in three zones had 62 faults and 320,000 acknowledged spans, with no violation.

- Nodes of 1 GiB build no volume, and don't say so. The manual now does.
- A volume's vocabulary keeps hashes of frequent words and phrases, as directories do, so a guessed one can be confirmed after erasure.
- Not tried: volumes of over six columns, full segments, a corrupt input to a transposing, and ingest on few nodes.

## What CI found afterwards

A count with one `TRACE` that stood 500 times took its coordinator to 1.3 GB of a limit of 1. Long lists of ids now ask the directories, so the search called their keepers, and that call has a list of traces for each place where it stands.
It showed in two runs of three, depending on whether a keeper was another node. Keepers are now left out above 8,192 traces. Our first guess, the directories' plan for such lists, was wrong, though that is now bounded too.
