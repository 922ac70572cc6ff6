# Journal

One file for each decision: the problem, the options with their numbers, what failed, and why the choice fell as it did. An entry's figures are of the build
that it was written for. [Performance](../docs/performance.md) and [Scale](../docs/scale.md) have today's.

## The index

| Entry | Decision |
|---|---|
| [otlp-reader](otlp-reader.md) | Read OTLP with our own reader, not generated types |
| [cutting](cutting.md) | Cut values into pieces that change no token, and index each distinct piece once |
| [seams](seams.md) | A piece carries the three tokens before it, so phrases match across pieces |
| [second-reading](second-reading.md) | A value with plain-text escapes has two readings; numbers are terms that sort |
| [number-tags](number-tags.md) | A number's term has a hash of its field |
| [tail](tail.md) | Unsealed spans are a stream of tokens in memory, with no inverted index |
| [tail-pages](tail-pages.md) | Link equal terms, and ask each tail only for its share of a page |
| [segment-format](segment-format.md) | Lay a segment out for few rounds of reads before few bytes |
| [tables](tables.md) | Read rows, recipes and text together, so that little must be cached |
| [pairs](pairs.md) | Large segments list pairs of their commonest words |
| [rare-phrases](rare-phrases.md) | They list triples too, and filters hold longer runs of common words |
| [counts](counts.md) | Count from sets of rows and a map from positions to rows |
| [dead-rows](dead-rows.md) | Keep replaced and deleted rows in a segment's record, and pace the rewrites |
| [directory](directory.md) | Transpose many segments' filters, so that one read answers for all |
| [giant-spans](giant-spans.md) | Bound what a span of very many values, terms or keys costs |
| [merging](merging.md) | One streaming merge for every size, with tiers that follow the cap |
| [merge-cost](merge-cost.md) | Find repeats across a whole merge, and inherit the inputs' filters |

## Searching

| Entry | Decision |
|---|---|
| [burst](burst.md) | Search in waves, with hedges; what first made the burst slow |
| [planner](planner.md) | One cost model sizes the waves |
| [kept-directories](kept-directories.md) | The node that made a small directory answers for it |
| [burst-live](burst-live.md) | What the changes for a live team gained together, and what is left |
| [passages](passages.md) | Spread a passage's keys over it, and learn guards from the rows that fail |
| [trace-conditions](trace-conditions.md) | The coordinator replaces `TRACE(...)` by its traces |
| [inspections](inspections.md) | For patterns and mixed fields, let phrases narrow the spans down and read those |
| [scans](scans.md) | Count long questions in windows of start times, added up on the coordinator's disk |
| [other-reads](other-reads.md) | Counts beside deletions, and which segments a deletion rewrites |
| [page](page.md) | The web page shows every member of a message, so that a match is in sight |

## The object store and the caches

| Entry | Decision |
|---|---|
| [read-coalescing](read-coalescing.md) | Join near ranges, share reads in flight, and read S3 with our own client |
| [read-cost](read-cost.md) | Write the disk cache in batches; what else a read costs |
| [hedging](hedging.md) | Hedge reads by their recent latency, and send a short page's twice |
| [caches](caches.md) | Our own caches, which keep tables first, know teams and outlast a restart |
| [throttling](throttling.md) | Send a throttling store a window of reads, and let searches in to match |
| [upload-integrity](upload-integrity.md) | Send a checksum, and read back unless the store repeats it |
| [backup](backup.md) | Back up by chasing checkpoints; find a live cluster by a roll call |

## Writing

| Entry | Decision |
|---|---|
| [log-and-ledger](log-and-ledger.md) | Extents hold the bytes, and a Raft ledger gives the order |
| [span-journal](span-journal.md) | All of a node's extents share one journal |
| [resend-check](resend-check.md) | Keep fingerprints in order of start time, to find resent spans |
| [acknowledgments](acknowledgments.md) | Only a majority gets a record at once; fewer messages for a write |
| [ingest-cost](ingest-cost.md) | What a byte costs to index and store, and the work that was avoided |
| [write-cost](write-cost.md) | Let the replicas that a majority can do without lag |
| [event-loop](event-loop.md) | Run short steps on the event loop, pass requests on unopened, and write logs directly |
| [retention](retention.md) | Expire by the time that most clocks agree on |

## Overload and memory

| Entry | Decision |
|---|---|
| [admission](admission.md) | Separate fair budgets for CPU, memory and reads, behind a door |
| [deadlines](deadlines.md) | A request has one deadline, which work moves and waiting does not |
| [ingest-overload](ingest-overload.md) | An overloaded cluster must save as much as a healthy one |
| [restraint](restraint.md) | Make a flood rest when it delays the sockets |
| [upkeep-priority](upkeep-priority.md) | Seals and merges have one priority, which rises as they wait |
| [client-connections](client-connections.md) | Bound what connections and bodies hold |
| [memory-bounds](memory-bounds.md) | Put all memory under one root, with what grows by the number of spans |
| [counted-memory](counted-memory.md) | Have the allocator count what each request holds, and stop the largest |
| [allocator](allocator.md) | Use mimalloc, and keep freed memory within the limit |

## Failures and upgrades

| Entry | Decision |
|---|---|
| [calls-between-nodes](calls-between-nodes.md) | Our own frames on TCP, with TLS keys from the cluster secret |
| [raft-recovery](raft-recovery.md) | A starting node trusts its disk for nothing |
| [health](health.md) | A node tests itself, and stands aside if it can't do what its peers can |
| [failover](failover.md) | Hedge every hop when a ping goes unanswered, and give new segments a second owner |
| [stalls](stalls.md) | Let no team or node stall the others |
| [epochs](epochs.md) | After a loss, take new numbers from an epoch that is claimed in the bucket |
| [scaling](scaling.md) | The bottlenecks on the way to a hundred machines, in order |
| [upgrade](upgrade.md) | Replay format 1 by its own rules, and index its spans anew |
| [upgrade-from-2](upgrade-from-2.md) | Records only gain fields, and a released command keeps its effect |

## The code, and how it is checked and measured

| Entry | Decision |
|---|---|
| [structure](structure.md) | A node is parts that are handed what they use, in layers |
| [switches](switches.md) | What is off by default, and why |
| [simulation](simulation.md) | Run real nodes on simulated disks, network and bucket, from a seed |
| [history-check](history-check.md) | Judge real processes from outside, by the promises alone |
| [generated-traces](generated-traces.md) | Generate traces that don't flatter the index |
| [growth](growth.md) | Measure how cost grows, since latency can't tell |
| [live-team](live-team.md) | Measure a team that is sending; its floors, and the baseline of `751130b` |
| [earlier-runs](earlier-runs.md), [earlier-clusters](earlier-clusters.md) | The figures and methods of earlier builds |
