# Annotations

An annotation needs what a span has: durability, snapshots, replacement, deletion, retention, backups and the lost and found. So it is saved as a span of a reserved kind, a *note*, and goes through the same code.

## A note's key

Replacement goes by (start time, trace, span id), and then by the end. All notes have the same end, so the one saved last stands. The start must then depend on the identity alone.

| The start is | Why not |
|---|---|
| The time of saving | Nothing is replaced, each read must find the last version, and clocks decide which that is |
| One number for each name | A million rows tie. Paging and the check for resends go by start time, and become quadratic |
| The name's hash, then the start of the trace's id | The same, for ids that count upward |
| **The name's hash, then a hash of the trace** | |

So the notes of one name are one range of rows, in which a trace has a known place. A reserved range of starts can't mark a note alone, since spans may have any times. The mark is one end time together with
a start past the year 2262, and a client's span that has both is rejected.

The time of saving is in the parent's id, and the value in the name. Both are columns of the rows, so measures and retention read no text.

## Keeping them out of other requests

Notes go to extents of their own, and seals and merges keep them in segments of their own. Which sources a search has is decided in one place, `Snapshot::sources`, by whether it asks for notes.
So hits, counts, lists of fields, traces and the status can't see them, and cost what they did. In mixed segments every path would have needed a filter, and notes would have spoilt the bounds
of start times and the stored counts. The gate checks the kind too, for a tail that a loss has mixed.

That default hid them once too often. After a loss, holders list a batch's spans by a search, so `accept-loss` dropped unsealed notes in silence. `losses/notes.rs` in the simulation found it.

## Searching

A condition on `@note` is replaced by the traces and spans that meet it, as [`TRACE`](trace-conditions.md) is. For measures, a table of the values goes along with the search, and searchers look each match up.
Grouping by trace and joining at the coordinator would have cost about 4 µs a span. If either is too large for one message, the search runs in parts, by ranges of the trace's hash.

Counts over a million notes first took 3.4 to 5.3 CPU-seconds, and now take 2.0 (one run each, and the changes were timed only together).

- Notes came as hits, in 170 rounds. They are now a list of keys and values, in windows that grow.
- Testing rows against a set of traces had 41% of a count. Now only a row's key is decoded, only rows in the part's range are looked up, ids compare as integers, and their place is guessed from their first bits.

## Left as it is

- Each part reads every candidate row's key, so the cost is parts times rows.
- A removal is a note too, and stays until its trace is deleted or it expires.
- `dropped` is asked of the ledger before the write. A deletion in between still drops the note, which is then counted as saved.

## Retention

A reader found five places that went by the starts of spans, or by one node's clock: a merge planned before the cutoff moved back, the time of a note saved on a slow clock, later pages of a
`TRACE` search (twice), and a count that is planned again. They were mended from the reading. Staging them (`retention/notes.rs` in the simulation) showed that one fix had undone another:
conditions inside `TRACE` got the present cutoff too, so later pages lost their hits. Each of the fixes now fails a test when it is taken out. For the merge, that test holds its offer up.
