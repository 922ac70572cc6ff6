# Caches

## What they have to do

Memory holds a fraction of a percent of the corpus, so the caches can't make cold reads go away. They have three jobs:
keep the footers and tables that every search of a segment needs, which saves a round; survive a count that reads more
than they hold; and keep one team's flood from turning other teams' cached searches into cold ones. The last matters most
for the promise of 2x: a cached search takes a millisecond and a cold one hundreds.

## Why not a library

`quick_cache` resists scans and `foyer` has a disk tier, but neither knows whose page it evicts, and `foyer` keeps its own
format and checksums beside ours. These were judged from their interfaces, not measured.

## Memory

Pages enter a probation queue, and move to a protected one if they are read again. At first footers and tables simply
started out protected, with more chances. That failed on large segments with a small cache: a burst reads the lists of
common words again and again, megabytes each, and they pushed the tables out. The two are not worth the same. A missing list
is read in a round that the search makes anyway, and each missing table adds a round. So tables now have a third queue,
which gives way only when it holds three quarters of the cache.

That handles a scan, but not a team that reads more tables than the cache holds. So there is one more rule.
While the team that is inserting holds over a quarter of a queue, eviction passes over the
pages of teams that hold less, unless they have lain unused for five minutes.

Equal shares for all teams were the first idea. They would give 899 idle teams as much as the one in an incident. The rule
above costs a team that is alone nothing after five minutes, and until then it still has a quarter or more.

The tests fill a cache of about 4,000 pages. After a scan of 48,000, all 2,000 pages that were needed always or read twice
are still there. After another team cycles through 50,000 protected pages, so are all 300 of a quiet team.

### Borrowing

At a limit of 1 GiB the fixed needs leave 8 MiB for the cache: one ingest request of 256 MiB must fit, and so must a
span of 64 MiB, sealing and the tails. But those budgets are nearly always idle. So the cache borrows up to two thirds of
them, 456 MiB in all, and a reservation evicts what it needs before it returns. Lending between searches, ingest and upkeep
was passed over: the cache can give memory back at once, and they can't.

Every read copies its ranges out of the cache. Handing out slices would save about a microsecond a page, but an evicted
page would then stay in memory for as long as anyone held a slice of it, outside every budget.

## Disk

One file is used as a ring, with an index in memory of one entry for each run of pages.

| option | why not |
|---|---|
| an index entry a page | about 100 bytes each, so over 100 MB for 10 GB |
| slots chosen by hash, with no index | a table of 25 pages becomes 25 scattered writes, on the disk that the log syncs to |
| a file for each object | thousands of open files, and start-up work that grows with them |

The cursor steps over runs that were read since its last pass, over footers and tables while they fill less than three
quarters, and over other teams' runs by the rule above. Pages keep their stored checksums, which name the object and the
page. So nothing is synced or locked: a slot that was overwritten during a read, or damaged, is a miss. If the kernel has
the pages, they are read without leaving the thread. A read that takes 100 ms goes to the store instead, and writes are
dropped when 8 MiB are waiting.

Writes gathered for 2 ms (now in [batches](read-cost.md)), since waking the thread for each cost twice as much as the write. That, and filling an evicted
page's buffer in place of a new one in memory, saved a tenth of a burst's CPU.

### Restarts and deleted traces

A restart emptied the cache, and refilling a node's tables takes 2 to 5 minutes at the target's size. A saved index is safe to read from, since
every page is verified. The difficulty is deletion: a page that was written after the last save lies under another run's name, where
nothing would ever erase it.

| Option | Why not |
|---|---|
| Save only on a clean stop | Crashes and power cuts are the restarts that matter |
| Check every run after a start | Reads 40 GB from the disk that the log syncs to |
| A log of each placement, synced before its pages | An fsync for each batch |
| Save which zones of 256 MiB may be written, and check only those (chosen) | Costs a sync of the pages and an index for each 256 MiB written. The writer drops pages meanwhile |

The index is also saved every 3 s, or as often as 200 KB/s allow. Slots that are given up are punched out within two seconds. A first version
missed the rest of the slot of an object's short last page, which is now filled with zeros.

### What is kept, and how much

Rows and recipes were prefetched with the tables' priority, and any new table took the place of whichever table the cursor met. Now they are
`Spare`: they outlast ordinary pages, and new tables take their place and that of ordinary pages first.

Real traces need 0.31% of their input cached, which is 12 GB a node at the target and 19 once a zone is lost. A fixed default is wrong for most
disks, so it is a quarter of the free space. The index has one run for each 16 KiB of memory, so more than 32 times the memory would stay empty.

## Who fetches the tables, and when

| occasion | what is fetched | why |
|---|---|---|
| a seal or merge ends | the new segments' tables, by their searchers | the usual case |
| the roster has been steady for 5 s after a change | all, at 400 segments or 40 MB a second | segments have moved, or a node is empty |
| a search finds one of its team's searchers failed | that searcher's segments of the team, by the stand-ins, at once | waiting for the roster left every search of a burst a cold footer |
| a page is wanted from a segment with 1 MiB of tables or more | its tables, beside the search | each missing table would cost this search and the next a round |

The last two are done once a minute at most for any segment, so that a cache which is too small for the tables doesn't
churn. A hedge fetches nothing: the next search will go to the first searcher again.
