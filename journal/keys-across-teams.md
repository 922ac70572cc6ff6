# Keys across teams

## The problem

Whoever looks into an incident needs one exact answer over hundreds of teams. Everything below the API knows one team: views, tails, segments, cursors and budgets.
That is also what isolates teams, so it should stay so.

## Options

| Question | Option | Verdict |
|---|---|---|
| What searches? | One plan over the sources of all teams | Every call and cache would need a team for each source, and equal trace ids would meet |
| | **An ordinary search of each team, and a merge** | One place makes a team's caller from such a key (`Covered::part`). `TRACE`, deletions and retention need no change |
| How many hits from each? | A whole page | 18,000 hits with snippets for a top 20 of 900 teams, and 9 million for a page of 10,000 |
| | **Probe for a few keys, then fetch each team's share** | 900 keys and 20 snippets, for one more round. With few teams there is no probe |
| How are groups added up? | Merge each team's rows | Percentiles, distinct values and the cut to `limit` would be wrong |
| | **Pool them before they are ranked** | Exact. Such a search is coordinated on one node, and spills as a scan does |
| Who pays? | Each team | One investigator would use up 900 teams' shares, and have 900 shares himself |
| | **An account of the key's own** | Work has a payer, and apart from it the team whose caches it uses |
| Where do keys live? | In the root group | Checkpoints and backups lack it |
| | In a hidden team | Every list of teams would have to skip it |
| | **In a record of the first team group** | A request needs a barrier there, besides those of its teams' groups |

A cursor holds each team's snapshot, and one position for all. It takes 6 KB for 900 teams, so nothing is stored for it.

At first a key was checked once, when its request named a team. A search with `wait_ms` then got spans that were saved up to 30 s after the key's revocation.
A team's own key is checked in the very view that is read. So these are now checked again after the views are taken, for one more barrier.

## Measured

900 teams had 50 sealed spans each, and then 50 unsealed ones more. Three nodes of a debug build had two cores each, and the store took 30-100 ms. The range is of three runs in each state.

| Search | ms | CPU, ms |
|---|---|---|
| A top 20 of a rare or absent word | 118-237 | 146-213 |
| A top 20 of a word that every span has | 236-527 | 336-379 |
| A count | 149-373 | 220-516 |
| A top 20 with its count | 428-606 | 653-912 |
| A top 20 with `TRACE` | 346-755 | 432-1,033 |
| `p95` and `traces` by name | 818-1,203 | 796-984 |
| 10,000 hits | 711-1,245 | 1,099-1,659 |

Nearly all reads were cached. On nodes that got under a third of a core each, the common word took 4 to 5 s, and once got a 429.

A release build of `4701e789` without LTO was no faster, beside other programs on the machine. The goal is a second.

| ms, in three runs | Sealed | With the unsealed |
|---|---|---|
| Top 20s, counts and `TRACE` | 131-566 | 175-932 |
| `p95` and `traces` by name | 838-996 | **1,302-1,479** |
| 10,000 hits | 744-901 | **1,008-1,459** |

**So on shared cores those two miss it by up to half.** One node coordinates all 900 searches, at about 1 ms of CPU each, and its profile is flat: the largest item is the allocator, with an eighth. The pool takes 4%, and ranking ends at once.
Other nodes could coordinate small teams and send their groups to the pool. By an estimate that saves two fifths on three nodes. It was not built, since it needs a second path for teams whose groups are too large to send.

### On cores of their own

`experiments/teams/across.py` has as many teams and spans, and gives each node two cores for itself. It asks each node once, and checks every answer. The ranges are of two runs of `20d7ef64`, one of them without LTO.

| ms | Sealed | With the unsealed |
|---|---|---|
| A top 20 | 156-369 | 113-156 |
| With its count | 357-484 | 368-408 |
| `p95` and `traces` by name | 192-279 | 288-384 |
| 10,000 hits | 688-833, and once **1,021** | 434-582 |

Nothing had been made quicker. The earlier runs had no script, so their spans may have differed too.

For 10,000 hits the probe fetches 40,500 keys. With 24,300 the sealed teams took 628-646 ms for 688-736, and 6% less CPU, but the others 436-780 for 434-524. That was not kept: uneven teams would need a further round more often.

## An independent check

A model tester that wrote none of it sent about 12,600 requests to `20d7ef64`, while each node was killed in turn. They covered every route and MCP tool, cursors, `at` and `after`, with 324 followers and 1,350 requests
by revoked or expired keys. **Nothing leaked.** The docs were wrong that a snapshot passes between a team's own key and a key across teams: it gets a 400.
