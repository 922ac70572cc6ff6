# Opening and rewriting format 1

## The problem

The second reading of escapes, `İ` and doubles all change which terms a span has, so a segment of 0.1.0 gives wrong answers by
the new rules, and merging can't mend it: a merge copies terms. The ledger's records and rules were changing at the same time.
A folder that 0.1.0 left when it was killed has a snapshot, a log of commands after it, and spans that are only in journals.

## The ledger

| Option | Why not, or why |
|---|---|
| Convert each old command, and apply it by today's rules | This was the first plan. But a log holds refused commands too, and numbers are given out by the state. Drop the old directories, and a logged merge of directories is refused, so the next extent gets another number, and every commit that names it is refused in turn. Members replay from different snapshots, so they would also disagree. |
| The same, with old variants kept in today's state machine | Every later change to a rule would have to spare them, and nothing would say when one did not. |
| Require a clean stop, with a snapshot at the end of each log | A killed cluster must open too, and 0.1.0 takes no snapshot when it stops. |
| Keep the old state machine, and convert only its state | Chosen. It costs about 800 lines that never change, and leaves today's free. |

Raft runs the old machine until the first command of today's format, and converts its state after each batch. A snapshot taken
before that point is still of format 1, since more old commands may follow.

The kept machine is shorter than the original: it has no outcomes, deltas or filters. To know that it is the same, both were given
36,000 random commands that mostly named what the ledger had, and their stored states were equal byte for byte after each one.
A test keeps a digest of those states.

Conversion does not count as a change that needs a checkpoint. If it did, a leader in the middle of a replay could store its state
under the number of a later checkpoint.

## The spans

A rewrite reads whole spans in the order of their text, puts them in a tail, and seals that whenever it is full. Ordinary merges
join the results. So it knows nothing of how values become terms, and serves any later change of format. Old journals take the same
path, because their records hold pieces that were cut by the old rules.

Re-tokenizing the stored pieces in a merge would read each distinct text once, and not once for each span that holds it. But a
second reading is a further value of the span, so recipes change too, and that would have been a second copy of the cutting code.

Old directories are dropped and not read, which saves keeping their reader. Until its turn comes a segment is then searched for
every query, so the newest go first.

12 GB of generated traces, on three nodes of a shared AMD EPYC machine whose 32 cores had a load of 40 to 100. The store added
30-100 ms and failed 0.5% of requests.

| Before | Each node | Rewritten after | Into | CPU by then | Merged after | CPU in all | Peak memory |
|---|---|---|---|---|---|---|---|
| 26 segments | 4 GiB | 103 s | | 104 s | 136 s | 130 s | 691 MiB |
| 1 segment | 10 GiB | 117 s | 79 segments | 65 s | 273 s | 195 s | 1,220 MiB |
| 1 segment | 1 GiB | 360 s | 630 segments | 101 s | not waited for | | 688 MiB |

One job keeps less than a core busy, and a node of 4 GiB has the memory for only one. A job that is killed starts its segment again.

On 12,843 real spans, left by the 0.1.0 binary with unsealed spans and four deletions pending, nodes were killed ten times during
the rewrite. All 80 searches meanwhile were answered by the old rules or the new, and afterwards 14 queries and 1,128 traces
equalled those of a cluster that had been sent the same spans afresh.
