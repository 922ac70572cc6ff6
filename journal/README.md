# Journal

One file for each decision: the problem, the options with their numbers, what failed, and why the choice fell as it did. An entry's figures are of the build
that it was written for. [Performance](../docs/performance.md) and [Scale](../docs/scale.md) have the latest. The files about bugs have [their own index](bugs/README.md).
A decision is *current* if the product still follows it. An entry that only measures stays current, as a record of its build.

## The index

| Entry | Decision | State |
|---|---|---|
| [otlp-reader](otlp-reader.md) | Read OTLP with our own reader, not generated types | Current |
| [cutting](cutting.md) | Cut values into pieces that change no token, and index each distinct piece once | Current |
| [seams](seams.md) | A piece carries the three tokens before it, so phrases match across pieces | Current |
| [second-reading](second-reading.md) | A value with plain-text escapes has two readings; numbers are terms that sort | Current |
| [number-tags](number-tags.md) | A number's term has a hash of its field | Current |
| [tail](tail.md) | Unsealed spans are a stream of tokens in memory, with no inverted index | Current |
| [tail-pages](tail-pages.md) | Link equal terms, and ask each tail only for its share of a page | Current |
| [segment-format](segment-format.md) | Lay a segment out for few rounds of reads before few bytes | Current |
| [tables](tables.md) | Read rows, recipes and text together, so that little must be cached | Current |
| [pairs](pairs.md) | Large segments list pairs of their commonest words | Current |
| [rare-phrases](rare-phrases.md) | They list triples too, and filters hold longer runs of common words | Current |
| [counts](counts.md) | Count from sets of rows and a map from positions to rows | Current |
| [dead-rows](dead-rows.md) | Keep replaced and deleted rows in a segment's record, and pace the rewrites | Current |
| [long-merges](long-merges.md) | Merge a long directory as a job for each part, and add a level | Current |
| [directory](directory.md) | Transpose many segments' filters, so that one read answers for all | Current |
| [giant-spans](giant-spans.md) | Bound what a span of very many values, terms or keys costs | Current |
| [merging](merging.md) | One streaming merge for every size, with tiers that follow the cap | Current |
| [merge-cost](merge-cost.md) | Find repeats across a whole merge, and inherit the inputs' filters | Current |
| [indexer](indexer.md) | Work in batches that fit the cache, and let a deletion copy its grams and sets; keep the format and both merges | Current |
| [flat-profile](flat-profile.md) | Keep thin LTO, small pages and plain loops, since no one change saves much of what ingest costs | Current |
| [ingest-stages](ingest-stages.md) | Keep the small gains that cost nothing, and not those that cost memory or latency | Current |
| [one-fast-team](one-fast-team.md) | Run one team at 400 MB/s on the smallest cluster that carries it | Current |
| [format-7](format-7.md) | The design of format 7 on paper, and where the build departs from it | Partly replaced by those that its table names |
| [slots](slots.md) | Number rows by label and trace, let the map know fields, and make filters masks | Current |
| [roles](roles.md) | The writer applies the aliases' rules | Current |
| [sheet](sheet.md) | Keep short values in columns | Current |
| [volumes](volumes.md) | Lay 64 segments' short lists and sets side by side, and count passages from shared text and links | Partly replaced by [dearest-counts](dearest-counts.md) |
| [shelves](shelves.md) | How volumes are built, placed and asked, and why small teams' are narrower | Current |
| [index-once](index-once.md) | A merge takes over grams and sets, and still drops repeats | Current |
| [dearest-counts](dearest-counts.md) | What the costliest counts spent their time on: windows, tallies, and grams of six words | Current |
| [flat-merges](flat-merges.md) | Why seals and merges were not halved, and what each change gained | Current |
| [noise](noise.md) | List base64 by the stems of its tokens | Current |
| [odd-times](odd-times.md) | Seal spans with odd times apart, and ask the largest teams first for a page across teams | Current |

## Searching

| Entry | Decision | State |
|---|---|---|
| [burst](burst.md) | Search in waves, with hedges; what first made the burst slow | Partly replaced by [planner](planner.md) and [upkeep-priority](upkeep-priority.md) |
| [critical-path](critical-path.md) | Follow each search's critical path as it goes, and put it in the reply | Current |
| [hints](hints.md) | Say unasked what needs no read, and try the rest on a sample | Current |
| [planner](planner.md) | One cost model sizes the waves | Current |
| [first-wave](first-wave.md) | Start a search on the last view, with one call to each node | Current |
| [counts-at-full-size](counts-at-full-size.md) | Prefetch row maps, and bound what counts read beside pages | Partly replaced by [pages-before-scans](pages-before-scans.md) |
| [work-done-once](work-done-once.md) | Keep a scan's results by question and segment, so that retries, copies and hedges join them | Current |
| [large-teams](large-teams.md) | Plan from outlines, and keep directories on warm coordinators | Current |
| [kept-directories](kept-directories.md) | The node that made a small directory answers for it | Partly replaced by [fewer-nodes](fewer-nodes.md) |
| [repeats](repeats.md) | Each source finds its own calls that two spans record, so one counts once at any size | Current |
| [burst-live](burst-live.md) | What the changes for a live team gained together, and what is left | Current |
| [passages](passages.md) | Spread a passage's keys over it, and learn guards from the rows that fail | Current |
| [passage-windows](passage-windows.md) | Find a passage by short lists, and try other windows if it has many candidates; what else searches read needlessly | Current |
| [pages-from-the-map](pages-from-the-map.md) | Take a page's rows from the row map, so that a searcher need not hold the holders | Current |
| [trace-conditions](trace-conditions.md) | The coordinator replaces `TRACE(...)` by its traces | Current |
| [inspections](inspections.md) | For patterns and mixed fields, let phrases narrow the spans down and read those | Current |
| [sweeps](sweeps.md) | Try a pattern on each distinct piece once, and find substrings in a list of words | Current |
| [extracted-values](extracted-values.md) | A pattern's matches as the values of a field | Current |
| [said-and-seen](said-and-seen.md) | Read messages at search time, behind a guard of words | Current |
| [search-jobs](search-jobs.md) | A job is a search that is not given up | Current |
| [long-counts-memory](long-counts-memory.md) | Charge a segment's groups from its step to the reply | Current |
| [previews](previews.md) | A page reads lists first, and then only the hits that stay | Current |
| [dear-pages](dear-pages.md) | Price previews by their lists, and keep the newest large segments on several owners | Current |
| [grouped-measures](grouped-measures.md) | Keep calls in columns, and make every total one kind of grouping | Current |
| [groups-as-bytes](groups-as-bytes.md) | Groups travel as bytes, and distinct values as digests | Current |
| [having](having.md) | Judge a run's measures in its source | Current |
| [computed-fields](computed-fields.md) | Judge a call by its own span, and read that without its other texts | Current |
| [scans](scans.md) | Count long questions in windows of start times, added up on the coordinator's disk | Current |
| [following](following.md) | A snapshot is the team's sequence number, and waiting searches share one watcher | Current |
| [annotations](annotations.md) | Save an annotation as a span of a reserved kind, in segments of its own | Current |
| [exports](exports.md) | Read traces in batches, and make tables from hits | Current |
| [transcripts](transcripts.md) | Tell history from what was said again by counting copies | Partly replaced by [transcript-by-calls](transcript-by-calls.md) |
| [transcript-by-calls](transcript-by-calls.md) | The model calls say what happened, and other spans give way to them | Current |
| [other-reads](other-reads.md) | Counts beside deletions, and which segments a deletion rewrites | Current |
| [keys-across-teams](keys-across-teams.md) | Search each team as usual, probe for its share of the page, and pool the groups | Current |
| [front-door](front-door.md) | Plaintext and a key's scope are chosen, not defaults; health over gRPC; alerts for small clusters | Current |
| [page](page.md) | The web page shows every member of a message, so that a match is in sight, and marks the spans that made a query match | Current |
| [page-follows-the-store](page-follows-the-store.md) | The web page asks again in place of keeping track: of annotations, of its key and of live matches | Current |

## The object store and the caches

| Entry | Decision | State |
|---|---|---|
| [read-coalescing](read-coalescing.md) | Join near ranges, share reads in flight, and read S3 with our own client | Current |
| [read-cost](read-cost.md) | Write the disk cache in batches; what else a read costs | Current |
| [hedging](hedging.md) | Hedge reads by their recent latency, and send a short page's twice | Current |
| [caches](caches.md) | Our own caches, which keep tables first, know teams and outlast a restart | Partly replaced by [one-plan](one-plan.md) |
| [one-plan](one-plan.md) | A node holds the tables that follow from bytes and lasting members, cut to its cache, and fetches each once | Partly replaced by [pieces](pieces.md) |
| [pieces](pieces.md) | Memory holds the plan in long pieces by worth, and its columns are packed | Current |
| [throttling](throttling.md) | Send a throttling store a window of reads, and let searches in to match | Partly replaced by [store-limiter](store-limiter.md) |
| [upload-integrity](upload-integrity.md) | Send a checksum, and read back unless the store repeats it | Current |
| [conditional-puts](conditional-puts.md) | Test a store's conditional puts before the first record is written | Current |
| [versioned-buckets](versioned-buckets.md) | Tell versioning by a delete marker, and erase old versions or keep deletions pending | Current |
| [backup-at-scale](backup-at-scale.md) | Copy inside the store, whose CRC-32 checks every page; note what was seen whole | Current |
| [backup](backup.md) | Back up by chasing checkpoints; find a live cluster by a roll call | Current |

## Writing

| Entry | Decision | State |
|---|---|---|
| [log-and-ledger](log-and-ledger.md) | Extents hold the bytes, and a Raft ledger gives the order | Current |
| [span-journal](span-journal.md) | All of a node's extents share one journal | Current |
| [resend-check](resend-check.md) | Keep fingerprints in order of start time, to find resent spans | Current |
| [silent-replies](silent-replies.md) | Count rejected spans, warn of times in other units, and say what a deletion found | Current |
| [acknowledgments](acknowledgments.md) | Only a majority gets a record at once; fewer messages for a write | Current |
| [ingest-cost](ingest-cost.md) | What a byte costs to index and store, and the work that was avoided | Current |
| [write-cost](write-cost.md) | Let the replicas that a majority can do without lag | Current |
| [write-tick](write-tick.md) | Send and sync records on a tick of the wall clock, if their senders can wait | Current |
| [plain-parts](plain-parts.md) | Don't compress a request's parts again, unless the link needs it | Current within a zone, and replaced between zones by [traffic-of-writes](traffic-of-writes.md) |
| [traffic-of-writes](traffic-of-writes.md) | Compress parts, relay records inside a zone, and ingest on all nodes | Current |
| [calls-of-a-write](calls-of-a-write.md) | Where a write's calls and syncs come from, and the ledger at 400,000 spans a second | Current |
| [excerpts](excerpts.md) | Bytes between zones by kind, and `--spare-zones` | Current |
| [ingest-7](ingest-7.md) | Side by side, ingest takes 0.91-0.98 times the CPU of 0.4.0, against a goal of 0.85, and its p99 follows the disk | Current |
| [write-backlog](write-backlog.md) | A refused part still goes to the next writer; what still makes a backlog dearer | Current |
| [event-loop](event-loop.md) | Run short steps on the event loop, pass requests on unopened, and write logs directly | Partly replaced by [scheduler](scheduler.md) |
| [retention](retention.md) | Expire by the time that most clocks agree on | Current |

## Overload and memory

| Entry | Decision | State |
|---|---|---|
| [large-burst](large-burst.md) | A large burst's time follows its CPU cost. The door keeps the places that its rate needs, and late searches go first | Current |
| [scheduler](scheduler.md) | Three designs of one queue for all work, compared on slowed cores, and what floods and starved nodes needed beside it | Current |
| [pages-before-scans](pages-before-scans.md) | Pages have a lead over scans in every budget, and scans' reads yield to delay | Current |
| [slow-counts](slow-counts.md) | Scans yield to a delay in proportion, short ones pass, and a count asks the directories about deleted traces | Current |
| [costs-by-cause](costs-by-cause.md) | Every account has a cause, which names its reads and CPU time in the metrics | Current |
| [store-limiter](store-limiter.md) | One window for the store's reads, which opens only on proof | Partly replaced by [slow-endpoints](slow-endpoints.md) |
| [slow-endpoints](slow-endpoints.md) | A window for each endpoint, a door that goes by most, and no new objects on one that lags | Current |
| [like-s3](like-s3.md) | Bound handshakes, and give second copies up first under a limit | Current |
| [front-threads](front-threads.md) | Pages run at full priority, a node that lags is hedged at once, and a backlog widens no team | Current |
| [laggards](laggards.md) | A node that stays slow neither leads nor coordinates | Current |
| [late-for-all](late-for-all.md) | Under overload, hedge little and refuse a second try | Current |
| [node-score](node-score.md) | One weight for each node, from how its work fares | Partly replaced by [fewer-nodes](fewer-nodes.md) |
| [fewer-nodes](fewer-nodes.md) | Cut weights only for a slowness that lasts, name eight keepers, and rebuild no tail for a late writer | Partly replaced by [front-threads](front-threads.md) |
| [thousand-nodes](thousand-nodes.md) | What an idle node costs, and what grew with the square of the nodes | Current |
| [a-thousand-machines](a-thousand-machines.md) | What had to change before a thousand nodes could form a cluster | Current |
| [homes](homes.md) | One ranking for each team's roles, and listed homes for the large teams | Partly replaced by [one-plan](one-plan.md) |
| [resends-in-the-ledger](resends-in-the-ledger.md) | Seek a resend's copy among the unsealed batches in place, since a few timeouts stopped a fast team's voters | Current |
| [admission](admission.md) | Separate fair budgets for CPU, memory and reads, behind a door | Partly replaced by [scheduler](scheduler.md) |
| [limits-and-log](limits-and-log.md) | One node counts for each limit; every request leaves an entry, and is logged afterwards | Current |
| [deadlines](deadlines.md) | A request has one deadline, which work moves and waiting does not | Current |
| [lost-reads](lost-reads.md) | Reads that are lost are no queue, and earn no time | Current |
| [ingest-overload](ingest-overload.md) | An overloaded cluster must save as much as a healthy one | Partly replaced by [scheduler](scheduler.md) and [upkeep-priority](upkeep-priority.md) |
| [restraint](restraint.md) | Make a flood rest when it delays the sockets | Replaced by [scheduler](scheduler.md) |
| [upkeep-priority](upkeep-priority.md) | Seals and merges have one priority, which rises as they wait | Current |
| [client-connections](client-connections.md) | Bound what connections and bodies hold | Current |
| [memory-bounds](memory-bounds.md) | Put all memory under one root, with what grows by the number of spans | Current |
| [settings-and-keys](settings-and-keys.md) | Keys change one at a time, and the ledger keeps no old settings | Current |
| [counted-memory](counted-memory.md) | Have the allocator count what each request holds, and stop the largest | Current |
| [allocator](allocator.md) | Use mimalloc, and keep freed memory within the limit | Current |

## Failures and upgrades

| Entry | Decision | State |
|---|---|---|
| [calls-between-nodes](calls-between-nodes.md) | Our own frames on TCP, with TLS keys from the cluster secret | Current |
| [raft-recovery](raft-recovery.md) | A starting node trusts its disk for nothing | Current |
| [health](health.md) | A node tests itself, and stands aside if it can't do what its peers can | Current |
| [failover](failover.md) | Hedge every hop when a ping goes unanswered, and give new segments a second owner | Partly replaced by [node-score](node-score.md) |
| [clean-stops](clean-stops.md) | A token that is spent once shows a disk to be current, and the roster reserves stops | Current |
| [warm-second](warm-second.md) | Keep standby tails for teams that are searched hard, and replace a leader at once when its connections are refused | Partly replaced by [fewer-nodes](fewer-nodes.md) |
| [long-outages](long-outages.md) | Without the bucket, refuse a team only at its share of the disks or the ledger | Current |
| [stalls](stalls.md) | Let no team or node stall the others | Current |
| [epochs](epochs.md) | After a loss, take new numbers from an epoch that is claimed in the bucket | Current |
| [scaling](scaling.md) | The bottlenecks on the way to a hundred machines, in order | Partly replaced by [node-score](node-score.md) and [homes](homes.md) |
| [upgrade](upgrade.md) | Replay format 1 by its own rules, and index its spans anew | Current |
| [upgrade-from-2](upgrade-from-2.md) | Records only gain fields, and a released command keeps its effect | Current |
| [upgrade-from-4](upgrade-from-4.md) | The upgrade from the real 0.2.0 with kills, and where the code for earlier formats is | Current |
| [rolling-upgrades](rolling-upgrades.md) | Each message says its format, and the operator raises the cluster's | Current |
| [lost-and-found](lost-and-found.md) | After a loss, only proof moves a version, and what is not saved is listed | Current |
| [lost-and-found-check](lost-and-found-check.md) | What an independent model tester tried on it, and found | Current |
| [shrunk-check](shrunk-check.md) | A whole cluster checked with small thresholds: a wrong answer for annotations, and three tests that passed by luck | Current |
| [two-failing-seeds](two-failing-seeds.md) | An old receipt proves nothing, and a lagging cutoff refuses only spans that most clocks doubt | Current |

## The code, and how it is checked and measured

| Entry | Decision | State |
|---|---|---|
| [structure](structure.md) | A node is parts that are handed what they use, in layers | Current |
| [manual](manual.md) | Sort the manual by who acts on it: guides, reference, internals and the journal | Current |
| [read-path](read-path.md) | Lay the read path out in layers, with one typed operator for each thing that a source is asked | Current |
| [build-time](build-time.md) | Box the node's public futures; where a build's time goes | Current |
| [ci-time](ci-time.md) | A landing judges no speed. Its steps run side by side, and those with real clocks have their own cores | Current |
| [open-bugs-in-ci](open-bugs-in-ci.md) | Run a script for each open bug, and expect it to fail | Partly replaced by [ci-time](ci-time.md) |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes since 0.3.0 cost | Current |
| [admitted-limits](admitted-limits.md) | Which limits have no fix, and why | Current |
| [switches](switches.md) | What is off by default, and why | Current |
| [coverage](coverage.md) | What checks each promise | Current |
| [benchmark-methods](benchmark-methods.md) | How each benchmark counts | Current |
| [simulation](simulation.md) | Run real nodes on simulated disks, network and bucket, from a seed | Current |
| [history-check](history-check.md) | Judge real processes from outside, by the promises alone | Current |
| [last-check-0.5](last-check-0.5.md) | The independent check of release 0.5.0: what it reached, and what it did not | Current |
| [late-barriers](late-barriers.md) | Hold read barriers back while all other calls pass, in the simulation and on real processes | Current |
| [slow-cores](slow-cores.md) | Slow the nodes' cores with real-time threads, to see on one machine what a hundred do | Current |
| [ingest-shapes](ingest-shapes.md) | Measure ingest with real links and finished merges, for collectors and for agents | Current |
| [late-refusals](late-refusals.md) | The history check fails on a late refusal, less the machine's own lags | Current |
| [changed-tests](changed-tests.md) | Which changes to existing tests stand, and which were made strict again | Current |
| [check-of-full-size](check-of-full-size.md) | A model tester found no wrong answer from kept results, but tests that had lost their trigger, and three costs | Current |
| [check-of-format-7](check-of-format-7.md) | Model testers found no loss or leak in format 7, and wrong answers only for two kinds of odd span | Current |
| [count-off-by-one](count-off-by-one.md) | A reported wrong count of `@tool` was an outdated oracle's | Current |
| [generated-traces](generated-traces.md) | Generate traces that don't flatter the index | Current |
| [growth](growth.md) | Measure how cost grows, since latency can't tell | Current |
| [rig](rig.md) | Measure 400 TB on aliases of ten real segments, whose directories are made as they are read | Current |
| [live-team](live-team.md) | Measure a team that is sending; its floors, and the baseline of `751130b` | Current |
| [earlier-runs](earlier-runs.md), [earlier-clusters](earlier-clusters.md) | The figures and methods of earlier builds | Current |
| [figures-to-0.4](figures-to-0.4.md), [release-notes-to-0.4](release-notes-to-0.4.md) | The manual's figures and the full release notes, up to 0.4.0 | Current |
| [cost-of-correctness](cost-of-correctness.md) | What the fixes of [the bugs](bugs/README.md) cost in speed | Current |
| [feature-times](feature-times.md) | Every feature through HTTP, MCP, the command line and the page, beside 0.2.0 | Current |
| [against-quickwit](against-quickwit.md) | The burst beside Quickwit's, on real and generated traces | Current |
| [against-0.4.0](against-0.4.0.md) | The burst is quicker at 5 TB and slower on small real teams, and 13 of 41 questions take more CPU than in ClickHouse | Current |
| [against-0.2.0](against-0.2.0.md) | What the changes since that release gain and cost together: slow and fast cores, ingest and a surge | Current |
| [scheduler-on-machines](scheduler-on-machines.md) | On thirty and a hundred machines overload ends with its cause, and fan-out and failures are what is left | Current |
| [rig-volumes](rig-volumes.md) | Serve volumes from a few real columns. Aliases have the real load's gaps, so pages cost what real ones do | Current |
| [full-size-0.4](full-size-0.4.md) | At its full size the main job fails on release 0.4.0: where the time goes | Current |
| [full-size](full-size.md) | With the reloads ended, ingest keeps its rate at full size, and the p99 is 2 s: where the time goes, and what stands in the way | Replaced by [full-size-7](full-size-7.md) |
| [full-size-7](full-size-7.md) | The main job in format 7: where the time goes, and what stands in the way | Partly replaced by [limits-at-full-size](limits-at-full-size.md) |
| [limits-at-full-size](limits-at-full-size.md) | The main job, failures and larger bursts at full size | Partly replaced by [last-table](last-table.md) |
| [last-table](last-table.md) | Release 0.5.0 at full size, under faults and on 465 machines | Current |
| [ten-times](ten-times.md) | What grows with 4 PB and a thousand nodes | Current |
| [one-command](one-command.md) | Run the main job from one conductor, and check whole answers by scanning on all machines afterwards | Current |
| [two-rounds](two-rounds.md) | Which searches miss 330 ms on a hundred machines, and what spares them a round | Current |
| [search-cost](search-cost.md) | A top 20's CPU is spread thin, and what tails and directories were spared | Current |
