# Release 0.3.0 against Quickwit

**The question.** The goal is a burst at least twice as good as any peer's. The last comparison was of 0.2.0, which then made as many reads as Quickwit.

**The answer.** It is about twice as quick on generated traces, and **1.4-1.6 times on real ones**. It takes a third of the reads, and a third of the CPU or less.

## Method

Three runs of each, in turn, on a virtual machine of 32 Xeon cores that had other work on its other cores. A run is three bursts of 600 searches from 40 teams, without ingest, on the test store at 30-100 ms and 0.5% failures.
The servers had five cores for the real traces and thirteen for the generated ones, the store two and the client one.

| | Setup |
|---|---|
| Tidewrack | Three nodes: `burst --caches 10%stored --rest 5 --ingest-rate 0`, with `--real` or `--size 2GB --seed 7`. Its second and third runs had fresh searches |
| Quickwit 0.9.0 | One node, built with Rust 1.95 and jemalloc, without LTO. It got `export --documents`, as one split for each team, with positions and 64 KB blocks. It had 1,000 slots for splits, and retried a read after 110 ms. Each run was a new process, warmed by one search of each team, and had the first run's searches |

## Results

| | median, ms | top-20 p99 | with a count | a burst's CPU-seconds | its reads | its MB |
|---|---|---|---|---|---|---|
| 139 MB of real traces: Tidewrack | 177-179 | 367; 350; 347 | 379-432 | 3.2-3.6 | 5,700 | **171-174** |
| Quickwit | 254-263 | 522; 520; 551 | 478-592 | 9.4-11.0 | 16,100 | 56 |
| 2 GB of generated traces: Tidewrack | 143-152 | 294; 269; 283 | 261-338 | 5.4-5.6 | 8,700-10,900 | 243-303 |
| Quickwit | 275-279 | 549; 579; 569 | 472-536 | 20.2-24.0 | 27,600 | 966 |
| Quickwit without the retries | 276-281 | 656; 670; 659 | 609-631 | 22.7-24.5 | 27,600 | 966 |

No search failed, and all of Tidewrack's answers equalled the oracle's. Of Quickwit's 1,800, 3 and 12 differed. They were not examined; it has no second reading of escapes, and the client rewrote the queries for it.

Tidewrack stored 14 and 326 MB, and Quickwit 45 and 1,209. Loading the 2 GB took 34 CPU-seconds with three replicas, against 123 for Quickwit's `local-ingest`. That is one run each, and Quickwit's was on a far busier machine.

## What it doesn't show

- The real corpus is tiny. A tenth of it is 1.4 MB of cache on all nodes, and Tidewrack read three times Quickwit's bytes there.
- Quickwit returns whole documents, and Tidewrack snippets. Quickwit's store failed only with 503s, and Tidewrack's also stalled and cut replies.
- A first trial gave Quickwit five cores for the generated traces. It needs about eight, and took 3.4 s; with the retries most searches failed. Tidewrack was not run that way.
- ClickHouse was compared only on [grouped measures](grouped-measures.md).
