# Checking for resends when start times are wild

## The problem

A write must find any sealed copy of its spans. A span's start time is part of its identity, so only segments that cover that time
are asked. Each had one least and one greatest start, and one table of 64-bit hashes that was loaded whole.

One span without a start time, or dated 2100, makes a segment cover decades. A write then loaded every table of its team, and held
them outside any reservation. Root spans that are hours old did the same on a smaller scale.

## The design

**Fingerprints are in order of start time**, in blocks of 1,024. A key is looked for in one block of 4 KiB, so 32 bits are enough:
one look in four million is a false hit, which costs a read of the rows. The record and a short list of fences locate the block,
so a writer never opens a footer. Keys in the directory were the other choice, but then every write with a late span would read
directories, and recognizing a resend would depend on data that may be dropped.

**The record names up to seven gaps in its start times.** Each stretch between them has its own blocks, so asking a segment about
a missing start time reads a few bytes. The first idea was to keep the longest gaps. With garbage times all of those lie between
wild times, and the bulk stays joined to its neighbours. So a gap is ranked by its length over its distance from the median.

**Spans more than an hour ahead of the clock are sealed apart**, and merged only with their like. Gaps can't help a search for the
newest matches: those spans are the newest, so each segment that has one must be read. In a test with 100 such segments, a search
for one hit read them all. The clock decides only which segment a span is in. Spans with early times are not set apart, so a search
for the oldest matches still reads every segment that has one.

Blocks have a cache of their own, and a write that finds them there takes no reservation. In the cache of pages a flood of searches
could evict them, and writes would then wait for the store.

## Figures

One node of 1 GiB with 10 million tiny spans, a store with 30-100 ms, and requests of two spans for 10 s. One run each, on a shared
machine with a load of 50 to 80 on 32 cores.

| Wild spans | Clients | 0.1.0: saved, refused, median, peak memory | Now |
|---|---|---|---|
| 1 in 100,000 has no start time | 64, each request with one such | 241, 116, 2,110 ms, 2,039 MiB | 14,610, 0, 39 ms, 552 MiB |
| 1 in 10,000 is dated 2100 | 1, with timely spans | 86, 0, 115 ms, 592 MiB | 5,242, 0, 1.2 ms, 634 MiB |
| | 64, each request with one such | 139, 195, 2,141 ms, 1,611 MiB | 21,742, 0, 28 ms, 634 MiB |

## Start times that are scattered

In a backfill every segment covers every span, so each write needs blocks from all over. Their cache had two generations, of which a scan
could use one, a quarter of it was loaded ahead, and those loads bypassed the disk cache. So from 3 million spans on, a node of 1 GiB
waited for the store in most writes.

The cache is now `quick_cache`, which uses all its memory. A new segment's blocks are all loaded, and so are those of a segment once a write has waited
for a full one, into the disk cache too. The short blocks of wild times don't count, or one span without a start would load a whole team's.

One node of 1 GiB, a store with 30-100 ms, and 150 requests of 20 spans with starts over a year. One run each, side by side on a busy machine.

| spans in the team | before: p50, p90 in ms | now |
|---|---|---|
| 3 million | 82, 192 | 4, 13 |
| 7 million, which is more than the memory holds | 48, 212 | 13, 88 |

The cost of a write still grows with the segments that overlap it. Past the disk cache, at 4 bytes a span, it waits for the store again.
