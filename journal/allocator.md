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

All of that was measured with two cores. With 32 and 1GiB, the contract's tests of memory passed the limit in about half of
their runs, by up to 240 MiB. A sample of the heap showed 127-596 MiB in use at those moments.

| | peaks of the tests, MiB |
|---|---|
| as above | 951-1,264 |
| purging starts 16 MiB earlier for each core, at half the limit at the earliest | 801-1,003 |
| that, and mimalloc told not to retain or reclaim pages | 811-1,064 |
| the earlier start, and **each thread purges its own pages** after the watcher has seen a shortage | 589-654 |

Many threads touch memory faster than one gives it back, and a thread's own pages are out of any other's reach. The cost falls
on a node with many cores and little memory, which purges from half its limit on. That cost was not measured.

