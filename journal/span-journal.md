# One journal for all of a node's extents

## The problem

A node holds a replica of hundreds of open extents, and each acknowledgment waits for an fsync. With a file for each
extent, deleting is trivial but the fsyncs grow with the extents: at 2 ms each, a disk that serves them one at a time
does 500 a second. That option was not built. The extents share files, and one fsync covers all that wait.

## What sharing costs, and what was done about it

- **A 20 MB record would hold up every small one.** Records are cut into 1 MiB parts, and a stream gets 2 MiB of each write.
- **One bad sector would end every stream**, if reading stopped at the first damage. The scan looks for the next valid
  fragment, so only the stream that was hit is cut short. That makes a journal file quoted inside a span dangerous, so
  a fragment's checksum covers its file and offset.
- **Deleted text would stay while any neighbour lives.** A file takes writes for a minute at most, and the newest is
  deleted too when nothing in it is live.
- **A failed fsync can't be retried**: Linux marks the pages clean, and the next one succeeds without them. The file is
  abandoned. For the same reason start-up syncs each file before trusting what it reads.

## Measured

`experiments/transport`, two runs of up to 2 s on a shared virtual machine. Each writer sends 50 KB records, one at a time.

| writers | p50 | p99 | total |
|---|---|---|---|
| 1 | 0.6, 0.6 ms | 0.9, 1.0 ms | 80, 84 MB/s |
| 64 | 10.0, 9.6 ms | 14, 17 ms | 316, 345 MB/s |
| 4, beside one of 20 MB records | 4.0, 7.1 ms | 17, 28 ms | 556, 424 MB/s |

Writes and fsyncs alternate, and files are not preallocated. The test machines receive 95 MB/s, so neither was pursued.
