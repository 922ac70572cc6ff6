# The burst on a live team

## The problem

A top 20 should have a p99 of 300 ms, against a floor of 269-284. At `751130b` a team that was sending took about 400 ms on one machine, and 550-2,600 on thirty ([live-team.md](live-team.md)). Its
searches read dozens of young directories, spent most of their CPU in tails, and lost a round to each slow read. [kept-directories.md](kept-directories.md), [tail-pages.md](tail-pages.md),
[hedging.md](hedging.md), [passages.md](passages.md) and [merge-cost.md](merge-cost.md) have each change and its own gain. This is their sum.

## One quiet machine

`growth --sizes 24GB --each 12 --bursts 8` on 32 cores, with release builds of `751130b` and `eef5e79` in turn, three times each. All 1,441 answers of each run were checked and right.
The top-20 p99 went from 383, 395 and 409 ms to **274, 278 and 278**.

| | `eef5e79` | floor | goal | `751130b` |
|---|---|---|---|---|
| top 20: p99, ms | 274-278 | 269-284 | 300 | 383-409 |
| its median | 26-30 | | | 126-133 |
| p99 with empty caches | 336-350 | | 450 | 517-590 |
| p99 with a count | 329-413 | | 1,000 | 368-426 |
| mean store requests; with second copies | 24.5-26.1; 49.0-52.1 | | 40 | 37.8-43.0 |
| those of an absent word | 0.1 | | 8 | 13.2-14.3 |
| mean KB | 717-785 | 37 | | 687-758 |
| mean CPU ms of all nodes | **22.2-25.4** | 1.5-3.4 | 6 | 38.6-49.6 |
| ingest: CPU-ms a MB, with merges | **41.9-43.6** | 5.5 | 16 | 53.6-58.0 |
| acknowledgments: p99, ms, before the bursts; in them | **111-127; 97-110** | | 100 | 163-179; 168-188 |
| stored, of all input, with 9-11% of that still unsealed | **21.1-21.3%** | | 19% | 21.0-21.7% |

Each cell below is old, then new, as ranges.

| | p99, ms | requests, before copies | KB | its floor | CPU ms |
|---|---|---|---|---|---|
| absent word | 194-196; 21-26 | 13.2-14.3; 0.1 | 157-172; 1 | 8 | 15-24; 5-9 |
| id | 378-399; 235-249 | 32-35; 7 | 583-639; 218-231 | 32 | 21-34; 10-15 |
| rare phrase | 407-456; 280-300 | 80-90; 77-87 | 1,649-1,822; **2,636-2,976** | 140 | 48-68; 45-49 |
| passage | 403-450; 290-298 | 85-100; 43-44 | 1,439-1,625; 1,138-1,199 | 42 | 34-48; 28-48 |
| common phrase | 29-70; 26-35 | 0.2-0.9; **4.2-5.0** | 0-1; 0 | 0 | 29-37; 11-27 |
| boolean | 348-421; 258-278 | 15-16; 14 | 263-274; 251-359 | 0 | 68-88; 22-30 |

An absent word is under its floor of bytes because keepers answer it from their caches. With second copies the requests are twice those shown, so the store gets more than before: 49-52 for 38-43.

## The worse runs

- **Thirty machines.** [Earlier clusters](earlier-clusters.md#thirty-machines) has the runs. With `8dfad0a`, the live team's eight bursts took 336-1,619 ms, where `751130b` had 547-2,628 on a faster network. Its median rare phrase made 364 requests, copies
  included, for 5.3 MB, against 140 for 2.5 MB. At twice the rate both builds collapsed, the new one from 10 s before its first burst, which second copies can't explain, and the old one at its later bursts. With 900 teams the new one had bursts of up to 4.2 s and collapsed
  at 36 searches a node, which the old one had answered at a p99 of 2.0 s. Two causes were found and mended: second copies against a slow store ([hedging.md](hedging.md#copies-against-a-slow-store)), and rests for teams that were no flood ([restraint.md](restraint.md#a-steady-team-taken-for-a-flood)).
- **An idle team of 40 GB** had a p99 of 353 ms on eight cores, with four rounds at the p99.
- **A short load** of 302 MB, on three nodes of 1 GiB, went at 132-254 MB/s where `751130b` had 370-604, and stored 19.8-26.8% for 18.8-22.1%. The cause was not looked for.
- **Real traces with small caches** first got slower, from 436 ms to 491, and then reached 359-375.

## The distance to the floor

| | new | over the floor | what binds |
|---|---|---|---|
| p99 | 274-278 ms | none | The store's latency, three times. The next floor is two rounds, at 187 ms |
| bytes | 717-785 KB | 19-21 times | Rare phrases, which are three fifths of them. Each still visits nine or ten segments |
| CPU | 22-25 ms | 6.5 times or more | Replies report 5.6-5.8 ms. The other three quarters are outside a search's own steps, in sockets, calls and caches, and were not profiled on this build |

On one machine the bottleneck is now the store's rounds. On separate ones it is not: there each request and byte costs several times the CPU, ingest already takes over two fifths of
the median node, and the requests of a top 20 grew from 18-29 at 15 GB to 91-101 at 55 GB. Why was not established. Fewer reads for a rare
phrase are the next step.
