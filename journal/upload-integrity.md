# Knowing what the bucket holds

## The problem

Pages had checksums, but only reads looked at them. With one bit flipped in one PUT, `flush` succeeded, the logs were dropped, and 500
spans were lost with no sign. Three other faults had the same root, which was to take one answer of the store, or none, for the truth:
one 404 dropped a directory, `restore` never looked at the segments, and a deletion was reported done before its objects were deleted.

## Uploads

| Option | Cost | Fails when |
|---|---|---|
| Sign the body's SHA-256 | Hashing 5 MiB parts on threads that also carry Raft | the store does not check it, which its reply does not tell |
| Send a CRC | Little | the same, but a store that checks repeats the header |
| Read everything back | Every byte of every seal and merge crosses the link twice | never |
| **Send a CRC, and read back unless it is repeated** | The second's on a store that checks, else the third's | never |

`object_store` offers CRC-64/NVME. The test store and MinIO (2025-01-20) confirm it, for single puts and for parts, and nothing is read back.
Amazon S3 documents the same, and has not been tried.

Reading back has a hole: a try that timed out can land, damaged, after the try that was checked. So segments and directories are put with
`If-None-Match`, and one that is damaged fails its job, which starts again under new names. Checkpoints are not written over either, unless they
are corrupt. A corrupt newest one gives way to the one before, which is safe because nothing is collected until the older ones are deleted.

## Damage

Searches reported a directory at its first failed read, merges read their inputs through, and a search that failed on a segment told nobody.
Now the engine notes every object whose read failed for good, and one loop decides (`upkeep/damage.rs`).

Retrying a 404 inside the read would have slowed the common case, a search whose segment has just been merged away. Trusting only S3's `NoSuchKey`
stops a proxy's bare 404, but not a gateway that is pointed at an empty bucket for a minute. So the object must fail three more times, 2 s apart, while
the charter can be read.

## Deletions

| Option | |
|---|---|
| Count collected deletions in the ledger | A new stored record, only for the status report |
| Keep them pending through the usual 15 s of grace | Every search is sent the pending ids, and would get several times as many |
| **Keep them pending, and give that team's garbage 2 s** | A long search of the team is more often planned again |

The collector also sweeps first if a job has failed since its last sweep, since that job's uploads may hold the trace. An upload from a worker
that was paused can still land later, and waits for a later sweep.

## Retries

A listing was dropped and resent after 5 s, so one that needed 6 s never ended. Longer timeouts would make a lost connection cost minutes. Now the
late try stays open beside the next, at doubling intervals, and the first answer wins. Uploads are still dropped, as two would share one link.

Four reads of a store that said only `SlowDown` made 70 requests in 3 s. Delaying every retry would slow a burst for each broken connection, so the delay
follows how many of the endpoint's replies in a row asked for it: 8-16 ms after one, up to 1 s. The four reads now make 23.
