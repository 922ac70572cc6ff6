# What the budgets missed

## The problem

Every large buffer holds a permit, and the shares add up to less than the limit. That held for bytes of text. It did not
hold for what grows with the *number* of spans: identities and marks in the ledger, and the tails that searches rebuild.
A request is saved whole, so one of a million spans (88 MB as protobuf) must be in the ledger at once, whatever its share is.

`tidewrack-harness overload --only resends --memory-limit 1GiB` finds this. It sends a million spans to all three nodes at
once: again as they were, then with later end times so that each takes a mark, by one team and by three. The figures are
single runs on a shared machine, and say which way a change went, no more.

## The causes, in the order found

| what grew | size | fix |
|---|---|---|
| Three racing resends of one team were all staged | peak 1,039 MiB | one such request at a time for a team |
| A count pinned every tail that it had rebuilt | 1.1 GB | a rebuild waits for room |
| Each ledger group took such a request, whatever the node's others held | peak 1,753 MiB | the groups share one budget, and the cache gives way to an overdraft |
| Marks were sent once for each source that they might name | 240 MB | sources go in groups, with a bound on the marks of each |
| Merges gathered their marks before they waited for memory | 144 MB | they gather inside their reservation |
| Each seal that ended pinned the tails of all that waited, rebuilt ones too | 330 MB against a share of 124; peak 1,041 MiB | only a tail that is being kept is kept longer |
| A request that the ledger would refuse was parsed first, just when marks took the most | 141 MB | it is refused once its spans are counted |

After the last two the peak was 916 MiB, and 901 in a second run. The allocator keeps freed memory up to 896 MiB ([allocator.md](allocator.md)), so
a peak near that says little about what was in use.

For the last two I suspected the marks' copies, which are the largest thing that has no permit. A sampling allocator, built
for the purpose and not kept, recorded the live heap by call stack at its highest point. Marks were 90-150 MB of it. Tails
were three times their share, from a rule in the write path that had nothing to do with searches.

## Options for the ledger

- **Refuse what is larger than the share.** Simple, but at 1 GiB that is 690,000 spans, and the only limit on a
  request was to be its size.
- **A fixed share for each group.** This was the first design. It let every group overdraw at once, and it held a team
  that was alone to its group's part. One budget for the node saves tiny spans four times as fast.
- **One budget, with one overdraft at a time** (chosen). Groups hear of each other only with a tick, so several may stage a
  large request at once. The next tick drops those that no longer fit, and their clients retry.
- **Take the overdraft out of the ingest share.** Not built: a flood of tiny spans, or many deleted ids, would then keep every
  request of 256 MiB out for as long as it lasted.

Marks and deleted ids are in shared pages of 256 entries, since the ledger is cloned for each snapshot and view, and a B-tree
was copied whole. Deleted ids can't be forgotten, or a late retry would revive a trace. So they have a bound, and near it
they [move to the bucket](bugs/bug-88-deleted-ids.md).

## Text of distinct words

The floods' text is prose, logs and base64. A column of numbers or ids is different: every word is a new entry in the tail's
dictionary, and the tail takes up to eleven times the text. A part checked for room before it was indexed and was weighed after, so any
number of them could find the same room. Rebuilds did the same, and went ahead after a second whatever was in memory.

The table has the highest peak of any node, in MiB, from single runs on six shared cores. Words are five random letters and digits. Each
run saves the spans, counts them and flushes.

| | limit | before | after |
|---|---|---|---|
| 64 teams at once, a span of 3.5 MB each, one node | 1 GiB | 1,357 | 702 |
| 12 teams at once, a span of 20 MB each, one node | 1 GiB | 1,652 | 900 |
| one request of four spans of 60 MB, three nodes | 2 GiB | 2,322 | 1,484 |
| one request of four spans of 64 MB, one node | 2 GiB | | 1,617 |
| the same | 1 GiB | | 1,204 |

- **Charge the worst case while a part is indexed** (chosen, `growth.rs`). Texts that could take over half of the tails' share go one at a
  time, and a rebuild of one waits until the last has left memory. `ingest --size 2GB` loaded at 357-392 MB/s against 341-371 at 1 GiB, and
  379-497 against 371-436 at 2 GiB, which is within the noise. The second row pays for it: saving took 7-21 s with retries instead of 3, and
  the count of the third took 20 s instead of 6.
- **Count the worst case as part of the tail.** Not built: an ordinary part of 4 MB would weigh 48, and push out tails that searches use.
- **Weigh between steps, and pause those that grow.** Not built: a paused part holds its lane and can no longer be refused.

A rebuild must not wait for one that is itself waiting. I first told those apart by trying the tail's lock, but a second caller that is
queued for a finished tail fails that test too, and two such tails were in memory at once.

The last row is still over its limit. A span is never split, so its tail (670 MiB) and its seal must fit together.

## One tree

After all that, memory still had many owners: the engine's four budgets, the tails, turns to index, inflated parts, marks, fingerprints,
the network's rooms, the ledger's overdraft and the API's waiters. Their limits added up to well over the node's, nothing knew the sum, and
replies between nodes had none.

| Option | Verdict |
|---|---|
| Fixed shares that add up to the limit | At 1 GiB a request of 256 MiB, a step on a span of 64 MiB and its seal don't fit side by side, so each would be refused on an idle node |
| One pool for all | Gateways could take it all and then wait for writers, and nothing would be left to seal with |
| **Shares under a root, each with a floor** | Chosen. What lets work in asks the root. What finishes work has its whole share as its floor, so nothing waits in a circle |

The first two were not built. The sum can pass the root by the floors that are unused, and by what is charged without asking. So this is
no proof of the limit: it makes new work stop while the node is full, and the floods check the rest.

For replies, a limit on their size would have refused good answers, and not reading the socket would stall the other calls on it. So a reply
over 64 KiB is offered first, as requests already were, at the price of one round trip.

`tests/reservations` compares the heap of three nodes with their reservations at every allocation. With spans of 5 MB it found these outside:

| | seen | now |
|---|---|---|
| A request between nodes, until its last byte had come; a log record on its way | 12.6 MiB | charged from the first frame |
| The unused room in a buffer of decompressed spans | about 16 MiB more | given back |
| Hits with giant names, once they had been gathered | 8.9 MiB | charged until the request ends |
| Raft logs | 17 MiB | charged |
| A copy of those hits, made to ask for snippets | 48 MiB with spans of 30 MB | not made |

I took the Raft logs for a leak in sealing, since they appeared as a seal ended. They had been there since an earlier test, hidden by the
ledger's own charge, which is three times its size.

## The soak

The first soak grew from 152 to 173 MiB in 22 minutes. That was the Raft logs: each group's was folded only at 4 MiB, which a
quiet group took an hour to reach. A log that has not been purged for a minute now has a 32nd of that limit.

The next soak seemed to grow too, from 143 to 202 MiB in ten minutes, and then fell to 126. The live heap, without the cache,
stayed near 20 MB throughout. The harness read memory after a rest of 3 s, and the allocator keeps what was freed for 10 s.
It now rests for 12.

That did not make it flat. With floods of tiny spans added, the figure went from 182 MiB after 4 minutes to 232 after 31, and in
a later run from 174 to 297. Nearly all of that was memory that the allocator kept for each thread
([allocator.md](allocator.md#a-growing-number-of-threads)). But the figure leaves out the cache, and reading the code found growth there too.

### Caches kept what no longer existed

`Engine::forget` had a test and no caller. So the pages of merged and expired segments stayed until the cache was full, and their
tables, which are evicted last, could take three quarters of it. Fingerprints stayed in the same way, up to 21 MiB at 1 GiB and
143 at 4 GiB. A writer also kept an old list of segments for every team that it had ever written for.

| how a node could learn that an object is gone | |
|---|---|
| The worker tells the inputs' owners | Not built. It misses expiry, which has no worker, and copies that hedges and failovers left elsewhere. |
| Pages expire when unused | Not built. It would drop the tables of quiet teams, which are what a cold burst needs. |
| Every node reads each group's list of retired objects | Not built. Each node's work would grow with the whole cluster's ingest. |
| **The node asks about what it holds** (`sweeper.rs`) | One query for each group every 15 s, of 16 bytes an object. It is the collector's own test of garbage. |

Fingerprints need no query: they stay while the team's checker lists their segment. A checker goes after five minutes without a
write, so the next write pays a read barrier, and a read of the store if its start times overlap a segment's.

In the last three rounds of a soak whose corpus grew, a node's cache at rest held 116-163 MiB before this, and 27-48 after.
What that does for searches was not measured.

### What is left

Both soaks of release 0.1.0 were level after ten minutes. The one with retention was run just before large
bodies moved to the pool, and shared its cores with other runs.

With retention holding the corpus level, the live heap apart from the cache and tails went from 22 MiB to between 28 and 40 in the first
ten minutes, and stayed there. The rise was Raft logs, which have a bound. These still grow, and are meant to:

| with | by | |
|---|---|---|
| segments | about 1.2 KB each on a node that has their group and view | 74 MiB at rest with 91 segments, and 89 with 13,176 of the same spans |
| deleted traces | 16 bytes of id each, for good | bounded as above, and charged to the ledger's share |
| teams and keys | a gate, lanes and a few map entries on each node that has served them | not measured, and not swept: the ledger keeps more of each team, and teams can't be deleted |

The other maps that are keyed by team, request, peer or connection are swept, or have a cap.

## A merge that stood aside stopped all ingest

`ingest --size 4GB --memory-limit 1GiB` on nodes of one core was meant to price the changes above. Five runs took ten minutes, and one
of them failed. In the fifth the CPUs were idle, the tails were full, and `/metrics` showed 101 s of merges standing aside, 86 MiB
of upkeep's 144 in use, and two to four waiting for the rest on each node.

Merges may take three fifths of upkeep's memory, so that seals always have some. But a seal of a large tail needs more than two
fifths at 1 GiB. It waited for the merge, the tails filled, and writes crowded the door. A crowded door is what makes a merge stand
aside, for up to 120 s, and it keeps its memory meanwhile.

Merges now go on while such a seal waits. Three runs then loaded their 4 GB in 20-32 s. Smaller tails or smaller merges would also do,
but would cost bytes stored at all times, to prevent a wait that needs both at once. Seals have since come to [borrow the memory](bugs/bug-81-seals-behind-merges.md), which `a_seal_does_not_wait_for_a_merge_…` in the simulation tests.
