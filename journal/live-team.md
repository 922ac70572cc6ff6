# Measuring a live team

## The problem

`growth` measured a team that nobody has: idle, compacted, with 32 traces in progress and no replaced span. It gave a p99 of 370 ms, while a team that was sending
took 738-1,315 on separate machines. And since `c7276d2` it had restarted its cluster with the settings of its load, so its store had no latency or failures. Nothing noticed.

## Decisions

| question | options | choice |
|---|---|---|
| Was the store as stated? | Compare settings, or ask the store; time it | Time 8,000 reads at the end of every benchmark. The fault was in the settings, so they can't be the witness. It read 30-33 ms at least, 67-76 at the median, and 0.45-0.55% failures |
| Caches that follow the size | A run for each size (215 GB to send, not 150); a call that resizes them, which `751130b` lacks; restarts | The burst with empty caches needs a restart anyway, and it comes just after a size is measured. The team then has minutes to become steady again. The price is one early seal for each writer, and the merges that were under way |
| A hit on disk | Leave it in the page cache; direct reads in the node | The harness evicts the cache files five times a second. That works for any build |
| A search's CPU beside ingest | Subtract quiet seconds; trust the replies; hold the feed | By arithmetic, seals alone put ±5 ms on each search of a row of 100. Replies report about half of the CPU. So the feed is held for the rows, and the time of seals and merges is subtracted. Merges gain on their backlog meanwhile (38 segments became 24), so **the rows, and the model made of them, are a little kinder than the bursts** |
| Replaced spans | Send old requests again; a copy that ends later | The copy has its own place in the stream, so the oracle needs no more than the order of ends. Its text differs, so a stale hit is a wrong one |
| The generator | Lanes on threads, whose requests would overlap in time; one stream | One stream, with its traces written on many cores. The output is the same, byte for byte |

**Wrong guesses.** Encoding and compressing on other threads seemed enough, since one core writes 1.2 GB/s of a team with 32 traces in progress. With 4,000 it fell 3 s behind 200 MB/s
in its first minute. And a run in which the cluster fell behind used to print nothing of its searches, which lost the run below.

The oracle scans about 55 MB/s on a core.

## The baseline: commit `751130b`

Each figure is one run. No checked answer was wrong.

### One machine

`growth --sizes 15GB,40GB,80GB` on 32 otherwise idle virtual cores, whose host withheld 2.7 of them on average. **By 85 GB the cluster had fallen behind the team**, and the run's
search figures were lost with it. 150 GB was not tried.

| at | CPU-ms a MB | acknowledgments' p99, ms: before the bursts; in them | stored; unsealed | segments | merges due |
|---|---|---|---|---|---|
| 17 GB | 55 | 2,043 (with the start); 279 | 16.4%; 19.3% | 38 | 6 |
| 42 GB | 76 | 270; 301 | 23.1%; 4.7% | 46 | 11 |
| 85 GB | 92 | 14,123; 33,979 | 22.1%; 4.1% | 229 | 41 |

The small run of [the harness's page](../docs/harness.md#growth), at 6 GB, gave a top 20 14.6 requests (an absent word 3.0), 269 KB and 19 ms of CPU, of which 7.7 were reported. Ingest took 38 CPU-ms a MB.
The machine was overloaded, so its p99 of 3.0 s means nothing; a run of the same shape at 1.8 and 3.3 GB had 313 and 359 ms, and 437 and 448 with empty caches.

### Thirty two-core nodes

With `scale/machine.sh`, 12 one-core stores and three zones, on shared hosts with tunnelled links. Caches were those of the live team at each run's last size.

| one team | top-20 p99 of each burst of 140, ms | mean requests | MB | reported CPU ms | merges due | cores: median, busiest |
|---|---|---|---|---|---|---|
| 200 MB/s, at 15 GB | 623, 651, 622 | 52-66 | 0.9-1.1 | 29-42 | 9-10 | 0.83, 1.33 |
| the same, at 55 GB | **2,617, 2,628**, 1,150, 547, 1,184 | 80-97 | 1.1-1.5 | 33-42 | 19-25 | 1.05, 1.32 |
| 400 MB/s, at 50 GB | 2,914, 1,273, 1,736 | 122-141 | 2.2-2.6 | 87 | 31-37 | 1.42, 1.53 |
| the same, at 108 GB | **collapse** | | | | 49 | 1.44, 1.60 |

- At 200 MB/s all 1,120 answers were checked. Acknowledgments had a p99 of 62-199 ms between bursts, and 127-1,200 in their 10 s. The median absent word made 22 requests, and the median boolean took 84 ms of CPU.
  The merges due rose throughout. Why two bursts took 2.6 s is not known: their searches queued for only 13-71 ms.
- At 400 MB/s acknowledgments reached a p99 of 5-17 s around the first bursts. When the later ones began, ingest fell to 17 MB/s within 20 s. Stores and load machines then ran out of open
  files, which ended the run before its answers were checked. The stall began 8 s before any store's warning, but those limits may have fed it, so it is not the product's alone.

| 900 teams at 15 MB/s a node, 212 GB in all | top-20 p99, ms | of those first sent to a live node | with a count |
|---|---|---|---|
| ten bursts of 600 | 401, 443, 444, 455, 461, 496, 522, 535, 811, 850 | | 439-1,181 |
| 36 searches for each node | 1,966 | | 1,759 |
| a node killed mid-burst | 3,269 | 3,269 | 3,306 |
| a zone frozen mid-burst; 25 s later; 50 s later | 3,928; 3,585; 2,646 | 3,825; 2,895; 1,744 | 7,944; 6,826; 7,479 |
| 35 s after its return | 1,687 | | 1,735 |

With ingest alone the median node used 0.92 cores and the busiest 1.34. Acknowledgments had a p99 of about 100 ms, 121-550 beside the ten bursts, and 7-12 s while the zone was frozen. Every span was accounted for, and
half of the 11,917 searches were checked, those of the smaller teams.

## The floors

All are arithmetic, from measured units.

| floor | finding |
|---|---|
| top-20 p99: 269-284 ms, three rounds with two copies of each read | The simulation gives 264-293 for widths of 4-64. It leaves out the store's timers (2 ms a round) and the hops between nodes, so 300 leaves about 10 ms for all else |
| its CPU: 1 ms | **That is an idle team's.** A live one asks twenty writers: 40 messages at 12-59 µs make it 1.5-3.4 ms on loopback. Between machines they add 1.6-4.8 |
| a count: 8 ms a TB | **On loopback only.** Between machines its 110 reads and 9.8 MB cost 29 ms by themselves |
| the burst: 30 CPU-seconds, nine partitions of a bucket | Right before second copies. If every read had one, the reads would take 42 CPU-seconds, not 21, and eighteen partitions |
| bytes of a top 20 | 8 KB for an absent word, 32 for an id, 140 for a rare phrase, 42 for a passage, and none where the tails answer: 37 on average |
| ingest: 5.5 CPU-ms a MB | The sums hold. It was worked out for many teams; one team on twenty writers stores more, so its floor is somewhat higher |

## Real traces

New to the project, and neither they nor their converter are in it: 2,897 agent runs, 80,483 spans and 1.86 GB of OTLP/JSON. Each model call was given the conversation so far, and the times are made up.

| runs | from | licence |
|---|---|---|
| 826 of SWE-agent, 1,506 of AutoCodeRover | `results/` of github.com/AutoCodeRoverSG/auto-code-rover, at `585d3e63` | SONAR Source-Available License 1.0 |
| 565 of EnIGMA, which are 72% of the bytes | `transcripts/` of github.com/NYU-LLM-CTF/leaderboard_submissions, at `dd52347` | it has no licence file |
