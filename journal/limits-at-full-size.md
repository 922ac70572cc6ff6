# Failures and larger bursts at full size

## The question

No node has failed in a run at full size since release 0.4.0, and no burst has had over 600 searches. What breaks first when a node is killed or frozen in a burst, when a zone freezes, and at 1,800 and 3,600 searches?
And where does a real node's CPU go, in ingest and in a burst? One machine has neither the tunnels nor a hundred nodes' homes. The answers are to choose the next work, so this runs on the code of [the last run](full-size-7.md).

## The first run, before any mending

It is of `a6216239`, with 406 TB addressed, 1.5 GB/s of ingest, 12 stores and 22 load machines, and took 75 core-hours. **All 4,800 answers were right, none was missing, and all 6,599,975 acknowledged spans were there.** No goal for time was met.
Each fault began a second into its burst and lasted 12 s. Twelve nodes ran `perf`, and twenty had their pools at `SCHED_IDLE` for a comparison.

| Burst | Goal, ms | Top 20s: median | p99 | Counts: median; slowest | Nodes that the largest team's median page called | Why the last were last |
|---|---|---|---|---|---|---|
| 600 | 330 | 303 | 764 | 523; 13,352 | 26 | The store, 386 ms; transit, 126 |
| A node killed | 450 | 302 | 915 | 551; 7,281 | 58 | Retries, 222 ms |
| A node frozen | 450 | 280 | 2,498 | 779; 8,929 | 36 | All were one team's, and waited 2 s for a tail to be rebuilt |
| A zone frozen | 1,000 | 579 | 2,591 at live nodes | 6,677; 20,367 | 37 | Earlier tries, 987 ms; tails, 850 |
| 600, after its return | 330 | 408 | 1,710 | 1,610; 7,405 | 100 | CPU, 507 ms; retries, 312 |
| 1,800 | 400 | 750 | 4,393 | 2,214; 12,763 | 73 | 48 of 49 were the largest team's, refused three times at its doors |

- **A fault widens a team for minutes.** A writer that has stalled gets its backlog at once, takes that for the team's rate, and has the ledger triple its writers. Every page then calls them all, and so meets the slowest machine.
- With the zone frozen, ingest fell to 1,114 MB/s and acknowledgments took 17 s. It had caught up 20 s later. The burst read 20 GB, mostly for counts on stand-ins.
- In ingest alone, a node's event loop took 0.34 cores and its pool 0.18. The tunnel took 0.12, and the kernel's threads for the disk about 0.11. Zstd was the largest single cost.

## The second question

Counts, pages, the scheduler, the write path and the store's client have all changed since. Is the main job's p99 now under 1 s, and what does a burst add? What do the remaining faults do: a starved node, a slow store machine, ten added nodes and a restart of all?
Which is the largest burst that is answered within 1 s?
