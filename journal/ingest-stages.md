# Ingest's cost by stage

Ingest [took 0.70-0.84](write-tick.md#all-together) of release 0.2.0's CPU for a MB, and 0.7 was required. A profile by function [had no peak](flat-profile.md), so this attempt grouped it by stage, to add up small gains.
**They come to about 4%. By arithmetic that leaves 45 teams at 0.73-0.81, which is still a miss.** The `dist` profile's 4-7% is not in that.

All runs were on a busy virtual machine. Variants ran side by side on shared cores, without link-time optimization, so differences of a few percent are uncertain.

## The stages

This is `perf` on the nodes of `shapes --only many-agents -- --seconds 45`, with a release build of `20d7ef64`. Samples are sorted by their symbols' names. The floors are arithmetic.

| CPU-ms a MB | | floor |
|---|---|---|
| Parsing, cutting, tokenizing and the tail | 4.5 | 0.4 |
| Seals' and merges' own code | 3.8 | 1.5 |
| zstd: compressing; inflating. The floors leave out seals and merges | 2.2; 1.3 | 0.65; 0.7 |
| Tokio, the scheduler and clocks | 2.6 | |
| Page faults and purges | 2.5 | |
| Sockets and the rest of the kernel; the disk's driver and file system | 2.0; 0.4 | 1.5 |
| Copying and zeroing | 1.8 | |
| The allocator | 1.7 | |
| Waking and switching | 1.6 | 0.3 |
| HTTP, calls, gateway and writer | 1.4 | |
| Raft and the ledger | 1.0 | |
| TLS; checksums | 0.7; 0.5 | |
| Not sorted | 2.7 | |
| All | 30.8 | 5.5 |

The event loop has 59% of that, the pool 34% and the blocking threads 6%. Little is left to batch within a tick: there are 25 ticks a second, a journal syncs 34-37 times, and the ledger's leader 47.

## What was kept

**An append zeroes no buffer.** Each took a zeroed one of up to 1 MiB, on whichever blocking thread was free, and then zeroed its end again. Those threads spent 1.9% of all CPU on page faults, copying and the allocator.
Now the zeros ahead come from one constant block. In the same build **a request that is passed on is copied once**, with room for its header. That was 0.2% of the profile, and was not timed alone.

**A seal fetches its pieces ahead, and a filter its recent hashes.** In four pairs of runs of the index alone, their samples fell by 12% and 9%, measured against zstd's. That is about 0.4% of all, and the stages' times don't show it. The bytes are the same.

## The runs

The second column has the first two of those changes, and the later columns add one thing each to it. Huge pages come with the longer delay.

| CPU-ms a MB | `20d7ef64` | kept | freed memory stays 60 s | huge pages | a tick of 60 ms |
|---|---|---|---|---|---|
| Five nodes at 75 MB/s, on tmpfs: 45 teams, agents | 36.8 | 35.6 | | 37.8 | 34.5 |
| One team, collectors† | 64.7 | 65.5 | | 61.6 | 63.1 |
| Three nodes at 24 MB/s, on a disk: 20 teams, agents | 31.5 | 29.7 | 28.2 | 29.4 | |
| On tmpfs: 45 teams, collectors† | 30.6 | 29.1 | 28.9 | 29.0 | |
| One team, agents† | 47.7 | 46.4 | 46.5 | 46.1 | |
| The same for 185 s† | 59.1 | 58.1 | | 56.0 | |

† The clusters were short of cores, and acknowledgments took seconds.

## What was not kept

- **Keeping freed memory** gained 0-5%. In the two runs of 70 s the nodes held 20% and 61% more.
- **Huge pages while memory is ample** (`experiments/ingest/huge-pages.patch`, whose test has not been run). The thread that watches memory turns them off 768 MiB before room gets short. The result ranged from 6% less to 6% more, and nodes held up to half as much again.
  I had expected the page faults' 8% to go. In one run the faults fell from 474,000 to 98,000 and user time by 6%, but system time rose by 56%.
  The likely cause is that this machine hands free huge pages back to its host, so that touching one takes milliseconds. That would also stall an event loop. They may gain on a machine that keeps its memory, which was not tried.
- **Purging only whole huge pages** gave 28.8 in the third row and 53.9 in the last. But mimalloc's forced purge skips an arena in which nothing was freed since, so a shortage might not get the smaller ranges back.
- **A tick of 60 ms** gained 3-4%. It adds up to 20 ms to acknowledgments whose p99 is already [near or over 150](figures-to-0.4.md#the-four-shapes).
- **Separate loops for looking up and for storing,** in a filter's recent hashes and in the marks of sets, took about a quarter more samples.

The largest gains that are known and not built are a profile-guided build and [a merge fewer](indexer.md#not-built).

## One fast team

Six nodes with two cores each took 188-192 MB/s from one team in every 10 s of 160, through their merges, at 45 CPU-ms a MB. After the first 10 s, acknowledgments' p99 was 96-300 ms.
[Separate machines](one-fast-team.md) took 400 MB/s.

## The release against 0.2.0

In [three runs in turn](figures-to-0.4.md#the-four-shapes), the medians of the four shapes were 0.84, 0.86, 0.81 and 0.90 of 0.2.0's CPU. **That misses 0.7, and is worse than the 0.70-0.84 of an earlier build.**
Most of the difference is in seals and merges, which took 0.7-0.8 of 0.2.0's then and take 0.9-1.0 now. The columns came in between, but a profile gives them only 0.2%. The cause is not known, and no commits were bisected.
