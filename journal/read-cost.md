# What a read from the store costs

## The problem

A miss takes two tasks, a watch channel and three timers. Its bytes are copied into a zeroed buffer, the memory cache and the
disk cache. Reading the code suggested that this was much of a burst's CPU.

## The profile

Bursts of 600 searches over 3 GB on three nodes, without ingest, sampled with call graphs. One run each, on a shared machine of
32 cores that has no instruction counter. The figures are shares of the nodes' CPU.
In the first column the first of three bursts, soon after a restart, overloaded the nodes (p99 8 s); the others had a p99 of 0.5 s.

| | 14,000 segments, a tenth cached in memory, 2 cores a node | the same, all cores shared | 136 segments, default caches, empty at first |
|---|---|---|---|
| all of reading, the caches included | 25% | 21% | 20% |
| sending and receiving on the store's sockets | 8.7% | 5.8% | 3.5% |
| filling the memory cache | 2.9% | 2.2% | 1.9% |
| signing | 0.9% | 0.9% | 0.6% |
| copying into the caller's buffer | 0.8% | 0.6% | 0.5% |
| the disk cache's thread | | | **5.1%** |
| in all code: threads sleeping and waking each other | 4% | 21% | 10% |
| in all code: the allocator | 14% | 13% | |

So the guess was wrong. Reading is a fifth to a quarter of a burst, and its largest part is the kernel's TCP. No caller has more than
1% in the allocator. Only the disk cache stood out.

The first profile was of something else. `--caches` restarted the nodes without the cap that `--segments` sets, so they merged
segments all through the bursts. That is mended.

## What was tried

`experiments/engine`: `reads URL --clients 10 --width 30 --rounds 25 --pages 3`, on two cores, with and without `--cache` on ext4.
That is 2,600 reads of 24 KiB a second. The builds ran in turn, and each figure is one run's CPU for a request, in µs.

| | without caches | with caches | kept |
|---|---|---|---|
| before | 58, 56, 72 | 102, 104, 98 | |
| disk writes in batches of 8 ms, and signing with half the allocations | 57, 62, 80 | 82, 92, 77 | the batches |
| also no second task for a read of one run | 62, 59, 65 | 84, 86, 71 | no |

Without caches the second row measures only the signing, and shows nothing. The second task is also lost in the noise. Leaving
out the zeroing was not tried: all zeroing is 1.8% of this benchmark, which it could not tell from nothing.

## Batches for the disk cache

The ring hands out slots in order, so the runs of a batch mostly lie end to end and one system call writes them. Alone, a run of
24 KiB cost 16 µs to append to the file and 7 µs to overwrite. Sixteen at a time cost 6 and 4 µs each.

The first version wrote whatever had gathered in 8 ms. With reads of 1 MiB at 400 a second (`--clients 4 --width 12 --rounds 10
--pages 128`) the backlog overflowed, and the CPU rose. So a batch now ends at 512 KiB, and a backlog of that size wakes the thread.

| | before | 8 ms alone | before | 8 ms or 512 KiB |
|---|---|---|---|---|
| 1 MiB: MiB that reached the file, of 480 read | 422-430 | 279-353 | 415-431 | 415-434 |
| 1 MiB: µs a request | 1,705-1,782 | 1,949-2,345 | 1,433-1,578 | 1,438-1,678 |
| 24 KiB: µs a request | 98-104 | 77-92 | 117, 105, 102, 96, 100 | 96, 95, 107, 84, 85 |
| 24 KiB: of those, the disk cache's thread (sampled) | | | 29-31 | 14-17 |

The thread's CPU is halved, which is about a tenth of such a read and, by the profile, 2-3% of a burst that starts with empty caches.
The price is that a page can be found on disk up to 8 ms after it came, not 2. The memory cache has it meanwhile.

## What was left alone

**Writing a page to disk only when it is read again** would save the other 15 µs for a page that never is. It would cost a second
request, of 60 µs and a round of the store's latency, for every page that is read again after it has left memory. That pays only
if fewer than a fifth are.

**Idle connections** last 15 s. Users of Amazon's own clients report that S3 closes them after about 20 s, and some after 5. I found no
figure in its reference. So a longer limit would gain nothing there. Keeping them warm takes a request on each every 15 s: for 500 on
each of 100 nodes, 290 million a day, to save a handshake of 0.8 ms of CPU and two round trips. Bursts over TLS are still not measured.
