# Where a top 20's CPU goes

## The problem

A large burst on [slow cores](slow-cores.md) is bound by CPU: its p99 was 0.28 s when a search cost 2.9 ms, and 1.7 s at 4.2. The goals are 3 ms in small teams, and 10 and then 6 in a live team.
**The live team's goal stays missed, and that of small teams is not shown to be met.** The large burst was not run on slow cores with these changes.

All runs were on a virtual machine of 32 Xeon cores at 2.8 GHz, without cycle counters. They had cores of their own, while compilers filled the others. No checked answer was wrong.

## The profile

Commit `20d7ef64` under `fleet`: six nodes with TLS, 54 teams, 50 MB/s, and a burst of 1,500 searches, counts included. These are its 6,900 samples with call stacks, beyond those of an equal time without searches.
That is 6.5 ms a search, sampling included, where the top 20s' replies reported 2.9.

| | % | its largest part, in % of all |
|---|---|---|
| planning, and encoding calls | 18 | the allocator, about 3.5 |
| segments | 14 | holders, 3 |
| tails, span by span; by the general search, as for counts | 10; 3 | scanning the stream, 4 |
| the store's client and the caches | 8 | its sockets, 2; signing is 0.4 |
| the scheduler, and the loops' sleep | 8 | system calls around slices, 1.4 |
| links between nodes | 7 | writing to sockets, 2 |
| HTTP and JSON | 7 | |
| snippets | 7 | decompressing, 2 |
| read barriers | 6 | |
| directories | 5 | decoding frames, 1.5 |
| giving memory back, and the rest | 6 | |

No function has over 4%. In a live team, decoding frames was two fifths of the directories' part, and the kernel's waking and sleeping stood out: a search calls twenty writers, each of which has little to do.
Booleans and common phrases took 45 and 26 ms there with hardly a segment, against 13 for an absent word. So that is their tails.

## What was changed

| | Why | Its gain alone |
|---|---|---|
| A look decodes only the chunk with its key's row, and adds up the gaps of those before it | It decoded all 800 positions of the frame | 0.5-0.8 µs a key, against 2.4-4.8, in a loop |
| The head start lasts up to 60 ms while the tails that have answered seem to fill the page. Before any has, only a phrase of three words or more goes on | After 5 ms even a common word went to the store | Common phrases and booleans made 7.5 requests, against 9.6. For all top 20s the change was within the noise |
| A tail is searched for twice its share only if one of its first hits is uncommitted | A team that is sending nearly always has an uncommitted batch | Not measured apart from the next. Together, nothing in small teams |
| A node's older tails are searched only as far as its newest tail's answer | Tails that wait for their seals each gave a full share | |
| A coordinator waits once for each keeper, and copies no directory's record | It had a future and a timer for each directory | Not measured alone |

The second and third rows are from the [small fleets](two-rounds.md#options). The head start has a price: if a team's only writer is late, an id that needs the store begins its reads up to 55 ms later.
A keeper's patience now counts from its call, so that the two don't add up. The first way to skip chunks also slowed the decoding of whole frames by a third, which merges would have paid for. Each use now has its own instance.

## Together

`growth --sizes 12GB --each 40 --bursts 3` on sixteen cores, without link-time optimization, in this order. The first run also had the three patches of [`experiments/rounds`](../experiments/rounds/README.md), and the last the one for footers.

| | after | before (`20d7ef64`) | after |
|---|---|---|---|
| a top 20's CPU, ms | 22.2 | 25.0 | 18.4 |
| as its reply reports it | 11.5 | 14.0 | 9.0 |
| an absent word; a common phrase; a boolean; a rare phrase | 7.5; 17.5; 31.5; 39.8 | 9.6; 22.9; 39.4; 39.1 | 6.7; 16.0; 29.9; 31.5 |
| requests of a common phrase; of a boolean | 0.8; 3.9 | 3.8; 5.3 | 0.0; 1.5 |
| p99, ms | 502 | 397 | 287 |
| ingest, CPU-ms a MB, which shows the machine's speed | 44.3 | 39.4 | 40.3 |

## What is left

- An absent word costs 7 ms in a live team and reads nothing. That is a third of a millisecond for each writer, so 6 ms needs fewer writers or cheaper calls.
- A rare phrase searches seven to nine segments, with 50-60 requests.
- Each segment is sent the marks of all that overlap it, and each keeper makes the query's keys anew. Either is about 1%.

## Wrong guesses

- That the store's client and its signing would be large. Small teams read little.
- That variants could be compared after separate loads. Real traces ended in three to seven segments, and ten such clusters at once overloaded their cores. Those runs are void: without any change, their p99 was 380 ms in forty teams and 3.4 s in one.
- That the slow fleet could be profiled beside compilers. Ingest took 55 CPU-ms a MB there, and the fleet collapsed before its first burst: 2,321 of 5,223 searches failed.
