# Freed memory counts against the limit

The engine's budgets bound the memory in use, and leave an eighth of `--memory-limit` for everything else. But the promise
is about resident memory, which also holds what the allocator has not given back. We use mimalloc, because it builds with a
C compiler alone; jemalloc needs make and a shell, and was not measured.

Method: three nodes of two cores and 1GiB. *Typical* is six imports at once of 300 MB of generated traces each, then a
flush. *Large* follows, with six clients that each send requests of 5 to 180 MB of text that repeats little. Peak is the
highest `VmHWM` of the nodes so far; CPU is that of all three, user + system. The machine was shared and overloaded (load 55
to 110 on 32 cores), so CPU differences under a fifth mean nothing.

| freed memory is given back | typical: peak MiB | CPU s | large: peak MiB | CPU s | resident 3 s later |
|---|---|---|---|---|---|
| after 4 s (mimalloc's default), two runs | 701, 664 | 21+6, 26+7 | 760, 832 | 65+25, 63+18 | 281, 235 |
| the same, with transparent huge pages | 680 | 25+10 | 866 | 60+17 | 314 |
| after 400 ms | 594 | 22+7 | 770 | 61+23 | 187 |
| after 40 ms | 550 | 23+8 | 778 | 63+27 | 201 |
| at once | 359 | 25+16 | 640 | 71+47 | 74 |
| **by a watching thread**, two runs | 566, 598 | 21+8, 20+6 | 778, 762 | 62+33, 61+24 | 96, 97 |
| the same, told that the limit is 512 MiB | 456, 449 | 22+7, 22+7 | 616, 625 | 60+31, 63+33 | 103, 101 |

So the default kept over 300 MiB beyond what was in use, where the budgets allow for 128. I expected a short delay to fix
that, and it did not: even 40 ms kept 190 MiB. Giving memory back at once fixes it, for about half as much CPU again.

A node only needs to pay that price near its limit. So a thread reads the resident size, every 5 to 250 ms depending on the
room left. Above 7/8 of the limit it forces a purge, and above 13/14 it also sets the delay to zero. The last row tests it:
the typical peak stayed at the 448 MiB mark at no cost that I could measure. In the large run more than 512 MiB was really in
use, and the peak matched that of giving back at once. The thread also returns memory when a node goes idle, which mimalloc
alone does only as a side effect of allocating.

In the thread's rows the delay is 1 s, and zstd's C allocations go through mimalloc too, so that there is one heap to watch.
The delay has since become 10 s, so that a seal finds the pages of the one before still there.

## Many cores

All of that was measured with two cores. With 32 and 1GiB, the API's tests of memory passed the limit in about half of
their runs, by up to 240 MiB. A sample of the heap showed 127-596 MiB in use at those moments.

| | peaks of the tests, MiB |
|---|---|
| as above | 951-1,264 |
| purging starts 16 MiB earlier for each core, at half the limit at the earliest | 801-1,003 |
| that, and mimalloc told not to retain or reclaim pages | 811-1,064 |
| the earlier start, and **each thread purges its own pages** after the watcher has seen a shortage | 589-654 |

Many threads touch memory faster than one gives it back, and a thread's own pages are out of any other's reach. The cost falls
on a node with many cores and little memory, which purges from half its limit on. That cost was not measured.

## A purge takes time

On six cores the API's test of 256 MiB requests passed the limit in 6 of 17 runs of the whole suite, by up to 21 MiB, and
never with two other tests alone. I guessed that the watcher was being kept from a core, but a log of its looks showed one every 5 ms, and
a purge that began at 898-911 MiB. That purge took 86-316 ms, and the peak fell inside it: a new request filled its buffer
faster than the old pages went.

| option | peaks of that test, MiB |
|---|---|
| as it was | 896-1,045 in 16 runs |
| **during a purge, the pool's threads wait while the process is above 13/14 of the limit** (kept) | 931-970 in 9 runs, and 896 in one on two cores |
| Start purging earlier | Not built. It only gives the purge a longer start, and every busy small node would pay in page faults. |
| Purge before granting a large reservation | Not built. It would cover ingest, but not many steps that grow at once. |

The wait ends with the purge, so memory that is really in use can't stop the pool. The threads that serve the sockets don't wait,
and HTTP/2 bodies are copied there.

## A growing number of threads

A soak of 30 minutes grew by up to 4 MiB a minute, apart from its cache and tails, while its live heap hardly moved. I suspected that
the cache's long-lived pages were fragmenting the heap, and meant to give them an arena of their own.

To see, an uncommitted build forked at each reading. The child walked mimalloc's pages, which is unsafe beside running threads, and asked
`mincore` how much of each was resident. mimalloc's own sampling profiler named the owners of the live bytes. These are means of three nodes at
1 GiB, in MiB, from one run each of the soak of release 0.1.0. The program's own pages are 38 more.

| after, in minutes | | 2 | 9 | 16 | 22 | 31 |
|---|---|---|---|---|---|---|
| before | live, without cache and tails | 35 | 33 | 43 | 44 | 47 |
| | **unused parts of the allocator's pages** | **88** | **134** | **144** | **179** | **193** |
| | stacks, and freed pages awaiting a purge | 14 | 12 | 18 | 20 | 20 |
| | threads | 20 | 26 | 28 | 33 | 34 |
| after | live, without cache and tails | 35 | 34 | 36 | 43 | 50 |
| | **unused parts of the allocator's pages** | **48** | **66** | **49** | **56** | **53** |
| | stacks, and freed pages awaiting a purge | 12 | 29 | 16 | 16 | 22 |
| | threads | 17 | 20 | 30 | 34 | 43 |

The guess was wrong. The cache's size class wasted 12-29 MiB, with no trend. The growth was in blocks of 12 to 80 KiB, which come in pages of
512 KiB, and about half of those pages were wholly empty. Over 42 readings the waste followed the number of threads, at 4.3 MiB each (r = 0.90).

They were Tokio's blocking threads, which do fsyncs, reads of the disk cache and Raft snapshots. Their number never fell, evidently because they are
woken in turn, so that none idles for the 10 s that would end it. Each keeps a page of every size that it has ever allocated. Other threads
free those buffers, and the owner notices only when it allocates a good deal more. The purge in a shortage did not reach them either, since
`on_thread_park` is not called for them. Tokio allows 512.

| option | result |
|---|---|
| The pool's and the sockets' threads hand in their empty pages every second | Not enough: 93 MiB of waste after 2 minutes, and 144 after 9. |
| **The blocking threads do too, and the disk cache's buffers are made by their caller** (kept) | The table above: 0.03 MiB a thread (r = 0.04). |
| The same through `on_task_terminate` | Not built. It is one line, but needs `tokio_unstable`, which a build with its own `RUSTFLAGS` lacks. |
| A short `thread_keep_alive` | Not built. Under load as many would survive, and on a quiet node every fsync would start a thread. |
| Fewer blocking threads | Not built. An fsync could then queue behind reads of a slow disk. |

Pages that are handed in stay resident for the usual delay, so a busy thread gets them back without a fault. The cost in CPU was not measured
apart from other changes.

mimalloc purges all that is free every 10 s, and not each page 10 s after it was freed. So one reading at rest can be 70 MiB too high, if a
merge has just ended. The soak now also prints the mean of all resident memory through each round, with nothing subtracted.
