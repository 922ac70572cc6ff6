# The main job at its full size: release 0.4.0

**The question.** History, ingest and counts had each been measured at size, but never all at once. Does the main job meet its limit on a hundred machines, and if not, where does the time go?

**It fails.** The p99 is over 30 s where the limit is 0.28 s, one search in nine gets no answer, and ingest keeps two thirds of its rate. The same machines keep up as an empty cluster, so the history is what breaks it.

## The run

A hundred nodes had two cores and 8 GiB each, in three zones with TLS. Their options were the defaults, but for 16 GB of disk cache and 16 ledger groups.
Twelve stores of eight cores served [the rig](rig.md): 390 TB addressed, in 45,685 segments of 8.7 GB, of which the largest team had 6,191.
Eighteen machines sent 1.5 GB/s into the same 900 teams. All machines were virtual, on shared hosts, with tunnelled links and a round trip of 2 ms. It is one run, of `d4c2273b`.

No answer was found wrong. Without ingest, all 2,400 were checked whole. Beside ingest, only their part from the rig was checked.

## How long it took

The limit is three rounds of reads at 30-100 ms, with two copies of each read. The least CPU is about 8 of the 200 cores for ingest, and 5-8 for a burst. A burst is sent over 3 s.

| bursts of 600 | top 20: median, s | p99 | counts: median | slowest | no answer in 30 s | half; 90%; all had ended, s |
|---|---|---|---|---|---|---|
| **the limit** | | **0.27-0.28** | | | 0 | 1.7; 2.9; 3.3 |
| an empty cluster, with ingest (three) | 0.12-0.15 | 0.41-0.51 | 0.26 | 0.75 | 0 | not recorded |
| history, without ingest or counts (one) | 0.21 | 0.45 | | | 0 | 1.7; 2.9; 3.4 |
| the same, 45 s after a start with empty caches (one) | 1.2 | 4.8 | | | 0 | 2.8; 5.1; 11 |
| history and counts, without ingest (two) | 0.6 | 3.1-4.1 | 1.2-1.9 | 15-19 | 0 | 2.3; 4.0-4.7; 16-22 |
| history and ingest, without counts (two) | 1.6-1.8 | 14-16 | | | 1 of 1,200 | 3.5; 8.5-12; 19-32 |
| **the main job** (three) | **4.2-10** | **over 30** | 19-24 | over 30 | **198 of 1,800** | 6.5-13; 27-32; 33 |

The main job's three bursts had 91, 81 and 26 failures, and 4,100-5,200 refusals each. The first met the end of a burst of 1,800 without counts, of which 402 failed.
Three later bursts without counts came after the largest team's ingest had stopped. Their p99 was 10 s with a node killed, 21 s with a zone frozen, and 2.6 s after the zone's return.

## Ingest

With history, ingest was behind before the first search. The load machines then gave up on the largest team, so the acknowledged spans were not counted at the end.

| from second | with history: MB/s | acknowledged, p50 ms | p99 | refusals | empty: MB/s | p50 ms | p99 | refusals |
|---|---|---|---|---|---|---|---|---|
| 0 | 745 | 2,350 | 6,400 | 1,481 | 1,460 | 450 | 5,550 | 1,825 |
| 10 | 1,087 | 3,050 | 13,600 | 20,366 | 1,540 | 78 | 2,700 | 131 |
| 20 | 1,142 | 3,450 | 22,200 | 41,457 | 1,512 | 74 | 300 | 0 |
| 40 | 1,375 | 3,300 | 38,550 | 62,958 | 1,499 | 76 | 550 | 0 |
| 60 | 1,274 | 1,800 | 54,200 | 66,568 | 1,508 | 77 | 400 | 0 |
| 90 | 1,057 | 1,400 | 73,850 | 50,419 | 1,500 | 74 | 250 | 0 |
| 150 | 1,061 | 2,200 | 72,450 | 48,794 | | | | |
| 200 | 900 | 1,800 | 109,750 | 58,380 | | | | |
| all | 1,025 | 1,650 | 72,250 | | 1,502 | 79 | 2,100 | |

## What the machines did, up to the 90%

These are cores of the median node's two. *Sending* is the tunnel and the kernel's threads, and so is dearer than on a real network. The script that watched took another 0.08.

| | computing | sending | taken by the host | idle | the disk was busy |
|---|---|---|---|---|---|
| an empty cluster, with ingest (a mean of 20 nodes) | 0.54 | 0.40 | 0.15 | 0.80 | 10% |
| history, without ingest or counts | 0.09 | 0.17 | 0.01 | 1.68 | 1% |
| history and counts, without ingest | 0.40 | 0.49-0.52 | 0.06-0.08 | 0.85-0.94 | 7% |
| **the main job** | 0.64-0.68 | 0.69-0.73 | 0.30-0.33 | **0.09-0.15** | 15% |

## Why the last ones were last

| the slowest 3% of top 20s, mean ms | all | earlier tries | the store | transit | CPU, and waits for it | |
|---|---|---|---|---|---|---|
| without ingest or counts | 443 | 14 | **388** | 28 | 13 | Five rounds, not three. Most are rare phrases and passages |
| with counts | 2,900-3,900 | **1,300-1,900** | **1,100** | 230-500 | 280-330 | Refused at the door `store`, and then behind the counts' bytes |
| the main job | 27,000-30,000 | **25,000-28,000** | 100-350 | 430-750 | 1,100-1,300 | Refused again and again by full nodes |

1. **Counts are dear, and most of their reading is in vain.** Without ingest, a burst's answers reported 50-82 CPU-s, 115,000-263,000 requests and 13-17 GB. The nodes spent 305-427 CPU-s, about 700,000 requests and **90-138 GB**.
   Tries are refused after their work, and slow nodes set off fetching. Answers also leave out the CPU of reading, which on one machine is a factor of three.
   The dearest count took 20 CPU-s and 4.3 GB, at its tenth try. The stores gave about 6 GB/s, which was near their limit.
2. **The nodes read their caches again and again.** A cold start read 1.6 TB and took eight minutes. With the caches warm and no search running, the start of ingest had them read **4-5 GB/s** in both runs, and then 0.6-4 GB/s for as long as it lasted. The empty cluster read 0.2 GB/s.
   Taking in 40 MB/s costs a node 0.7 cores here. Nodes got slow, a fifth to a third of all weight was taken away, and work moved to cold nodes. The likely cause is that homes follow rates and weights.
3. **Ingest leaves little room.** Alone it fills about half of a node.

## A second run, at half the rate

It began with the same reloads, before any search:

| from second | -10 | 0 | 10 | 20 | 30 | 40 |
|---|---|---|---|---|---|---|
| the stores gave, GB/s | 0.05 | 0.8 | 5.0 | 5.0 | 3.9 | 2.5 |
| the nodes' weight, of 1,600 | 1,600 | 1,600 | 1,360 | 1,140 | 1,120 | 1,180 |

From second 45, **one store of the twelve** had a round trip of 2 s and about 60 MB/s, which was not planned.
The other eleven sat nearly idle, yet 304 searches of one burst of 600 failed. Nodes declared themselves sick 611 times, and 3,400 seals and merges failed.

## What it cost

| step | took |
|---|---|
| `tidewrack-rig build --size 50GB --agents 4000 --needles 2 --searches 4800`, on eight cores and 20 GB of disk | 10 minutes, and 5 more for the answers |
| Planning the directories | 1 minute |
| Adding the stores, and passing them the rig's 16 GB in a chain | 4 minutes |
| Adding the rest, the restore, the nodes' start and the upgrade | 2 minutes |
| Waiting until the stores were quiet | 8 minutes |

The 131 machines take 5.7 core-hours a minute, and all these runs took 185.
Replies' `stats` hid what was done in vain, and a bad store looked like a bad build. So a run must read the stores' and the nodes' own counters, and each store's round trip.
