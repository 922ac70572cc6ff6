# The plan in pieces, and packed tables

## The problem

At [full size](full-size-7.md) a node's plan was 4.4 GB, and its cache 3.3. Only three quarters of that could hold the plan, so 1.9 GB were on the disk, and a burst read up to a million pages from there.
The rest lay in pages of 8 KiB, and each look into a map took a lock, a hash and a reading of the clock, and a copy if its block crossed a page.

The 25-33 million pages of a burst were mostly an artefact. A footer that was shared, and not copied, counted as 300.

## What the tables are

This is the rig's largest segment, of about 13 GB in 311,000 spans. The packed sizes are computed from its numbers.

| MB | before | packed |
|---|---|---|
| Map | 6.33 | 6.33 |
| Footer: the indexes of terms, of text, of all else; the terms' keys | 0.96, 0.68, 0.40; 0.47 | 1.89 in all |
| Row origins | 1.54 | 1.13 |
| Slots, both ways | 1.86 | 1.47 |
| Labels | 0.31 | 0.31 |
| **All** | **12.53** | **11.13** |

That was 0.095% of the input, and the plans had 0.110%. The difference is second owners, volumes' indexes (0.002%), guides and smaller segments. Those were not measured apart.

**The aim of 0.075% is missed.** At full size the median plan is now 3.9 GB, or 0.097%, and the largest 5.0.

| Option | Why not, or why |
|---|---|
| **Pack columns in chunks of 64, each with its own base and bits** | Chosen. It is one more kind of column, and costs a second load |
| Compress the map | zlib leaves three quarters of it, and counts look into it in place |
| Hold the slots one way only | 7% less. A page of a rare word would scan all of the other table in each segment |
| Hold no row origins or labels | 13% less, and a round more for pages or filters |
| No second owners | Up to an eighth less. They are what a hedge of the newest segments goes to |

## Pieces

Memory now holds each planned range in pieces of up to 8 MiB, so a map or a footer is one. A read is a slice of it.

| | before | now |
|---|---|---|
| The cache of a node with 6.4 GiB, beside 0.8 GB of tails and merges | 3.3 GB | 4.0 |
| The plan's part of that | 2.5 | 3.5 |
| Entries that a change of the plan looks at | 300,000 | those of the objects that changed |
| What gives way first | What was fetched last, a page at a time | The least worthy: old segments' origins and slots |
| How it comes back | By searches, a page at a time | Also from the disk, once reservations have left room for about a minute |

The cache may borrow more because a piece that is dropped is memory that anything can use, which scattered pages are not. Those figures are by arithmetic. At full size the median node had all of its plan in memory before ingest, and 3.5-3.6 GB in the bursts.
Those still read 0.1-0.4 million pages from the disk, where it was 0.5-1. The price is a peak of 5,494 MiB of 6,408, where it was 4,741.

## Wrong guesses

- **That a piece can go as soon as it leaves the plan.** A former second owner is the first stand-in. In simulation a slow node's count then took 99 reads, where the test allows 40. Such pieces now stay until their room is needed.
