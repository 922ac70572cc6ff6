# What checks each promise

The list against which release 0.5.0 [was checked](last-check-0.5.md). [Testing](../docs/testing.md) has the commands, and the largest gaps.

A name in the second column is a rule of the history checker. Each rule but `Recovers` has a unit test that breaks it, and
[its entry](history-check.md) has the bugs that were planted in the product and caught.

| Promise | Checked by |
|---|---|
| An acknowledged span survives the loss of any minority, disks included | `Durable`; `Recovers`, if the cluster refuses instead |
| It is fsynced, and survives a power cut to all | The same with `--urls` and real power cuts, since a kill spares the page cache; the simulation |
| A read holds all that was acknowledged before it | `Fresh` |
| With a span, it holds all that was acknowledged before that was sent | `Causal` |
| Snapshots are instants, and never go back on any node | `OneOrder`, `Monotonic` |
| No read is answered from an older view, and no key trusted, because its barrier is late | `Fresh`, `Deleted` and `Revoked` under `hold-barriers`. The simulation holds barriers across writes, deletions, seals, merges, revocations and elections; [planted bugs](late-barriers.md) show what each finds |
| A request is saved whole or not at all | `Whole` |
| A resend never makes a second span, nor does a seal or merge | `Once`, on hits and on counts of whole teams; `overload --only resends` for a million spans, without faults |
| The copy that ends later stands, and then the one saved last | `Durable`, `Fresh`, `LastCopy` |
| Hits are the first matches, in order; totals are exact; spans come back as sent | `Exact`, for the query forms of [its load](history-check.md#the-load-and-the-faults-in-030); `exact` for the whole language, filters and facets |
| `TRACE`, `THEN`, `sum`, `count_by` and `aggregate` are exact, and of one snapshot | `Scan`, on first pages. It tries every snapshot that the record leaves open, and prints how many answers had too many to try |
| `REGEX` and `fields` are exact | `Exact` for patterns; `exact` and the API's tests for both |
| A page is exact when several writers' tails share it | The rules above; the simulation |
| The same in large segments, which have lists of pairs and triples of words, and sets of rows | The tests of `index`; `exact` and `history` [with large segments](../docs/testing.md#exact-answers-on-large-segments). With their defaults, and in the simulation, segments are too small |
| A cursor keeps its snapshot on any node, for 10 minutes | The rules above, across pages as far apart as the run is long; `Status`. The full 10 minutes: the simulation |
| A follower misses no span, and gets one again only if it was sent again; `at` searches its snapshot | The rules above, on all that the follower has been shown; `Once`; `Whole` |
| Annotations are saved whole, the last stands, and they share the spans' snapshots | `Annotated`, which tries each order that the record leaves open. It does not check their expiry |
| A key across teams gets each team's snapshot, in one order, and saves nothing | The rules above, on each team's part; `Exact`; `Revoked` |
| A cut stream never looks whole | The rules above, on trace reads; the API's tests, for an outline whose trace is deleted |
| No team sees another's spans | `OwnTeam` |
| A deleted trace is hidden at once, from open cursors too, and no resend revives it | `Deleted` |
| A revoked key works on no node, and saves nothing | `Revoked` |
| Without a majority there is no 200 | `Majority` |
| A passing failure is a 429 or 503 with a retry hint | `Status` |
| Crashes, pauses, partitions, old or damaged disks and store outages need no operator | `Recovers`: no node dies by itself, and all are ready within 2 minutes |
| A refusal comes within 5 s; service resumes; an SDK drops nothing | The simulation and the engine's tests assert the 5 s. On real processes [`Timely`](late-refusals.md) does, and the other two are only [figures](history-check.md#before-release-020). A request that has worked for seconds [may be refused later](../docs/failures.md#how-soon-a-request-is-refused) |
| Memory stays within its limit; overload is refused | `overload` fails if a node passes its limit, and so do the API's memory tests. See [Overload](../docs/overload.md). `Recovers` checks memory under faults, at this light load only |
| A span expires no sooner than its time, stays hidden, and is counted as rejected if it comes too late | `Durable` and `Expired`; `Recovers`, if it never expires. The retention does not change during a run |
| Deleted and expired spans leave the bucket, and are pending until then; garbage is collected | The simulation, also with slow listings, and a scan of every file of a real cluster after faults (`faults/test_erasure.py`). The history check does not look into the bucket |
| No one clock decides what expires; a span is judged by the retention in force | The simulation, also amid its other faults |
| A sick node [stands aside](../docs/failures.md#a-sick-node) within 4 s, and says why; a fault that all share makes none unready | The simulation. The history check prints figures for each kind |
| Joining, draining, `accept-loss` and `restore`, also when they race; a wrong bucket is refused | The simulation, and the tests on real processes, without the history check's load |
| Full disks, failed fsyncs, corrupt or missing objects | The simulation; full disks also on separate machines, [with an earlier build](history-check.md#separate-machines) |
| A corrupted upload replaces nothing; damage shows in status and metrics | `corrupt-uploads`, with and without the store's checksums; the simulation |
| `restore` names what is missing; a backup of a bucket in use can be restored, as can each release's buckets and backups | The simulation; the CLI's tests; committed samples |
| Restores, undos, backups and founders lose nothing that was flushed when they race, are paused, or have requests land late | The simulation, at every stage of each command and at random |
| A stray 404, or an error inside a 200, is no absence | The engine's tests, with a stand-in server |
| A lost or deleted team's key opens no later team; a deleted team leaves nothing, and holds up no other | The simulation, in which teams are deleted under every kind of fault; `Revoked` and `Recovers` |
| gRPC, JSON, compression, limits, key scopes, TLS | The API's tests and `interop/run`, without faults |
| An unreadable span spares its neighbours; ignored members are named | The tests of `spans` and of the API |
| A log record is one span, however often it is sent | The API's tests, without faults |
| An admitted search waits at most 2 s for its turn | The engine's tests of the door and of memory. [Overload](../docs/overload.md) times whole answers |
| Under one team's flood, the others' median stays within 2x | `faults/test_fairness.py` floods real nodes with valid searches, mistakes, MCP calls and spans, and compares with unloaded seconds before and after. [Overload](../docs/overload.md) and [Scale](../docs/scale.md) have more floods |
| Bursts stay fast; ingest of 1.5 GB/s; a corpus of 400 TB | Measured in [Performance](../docs/performance.md) and [Scale](../docs/scale.md). 400 TB has never been stored: [the rig](../docs/harness.md#the-rig) serves a few real segments under many names |
| Spans of 64 MiB and traces of 1 GB are saved and read back | `tidewrack-harness overload` and `reads`, without failing nodes |
| Whatever is acknowledged can be searched, read, merged and deleted at 1 GiB | The odd spans and odd requests, and the API's tests of giants. They try chosen shapes, without failing nodes |
| Escapes, second readings, tokens, phrases and aliases match as documented; a query that would be misread is a 400 | The tests of `spans`; `exact`; `reads` for aliases |
| Snippets, values, partial success, and a cursor bound to its query and team | The API's tests, without faults. For snippets also `exact`, and `Exact` on pages of up to 20 hits |
| `flush` returns only once all is in the bucket; `/readyz` waits until what a disk lost is safe | The simulation; `Durable`, after successive wipes |
| Monitors name no team; idle and stalled connections are bounded | The API's tests |
| MCP replies fit their budget and miss nothing; recorded text stays text in the page and the terminal | The tests of MCP, the page and the CLI; `interop/run` |
| `up` resumes its folder and stops on a signal; `import` keeps the order of copies | The tests on real processes |
| The test store's failures, counters and conditional writes | The tests of `store` |
| A node without the secret is refused; traffic between nodes is hidden by default | The transport's tests; a tap on a link between real nodes; a cluster of real processes with `--peer-tls`, which loses a node and a disk |
| An `https://` store works, and one with an unknown certificate is sent nothing | The same cluster, on the test store behind a TLS proxy |
| A node that is starting refuses at once; one that has lost every disk names the way out | The API's tests |
| The data or a peer of a later release is refused, and left unchanged | A data folder: the tests on real processes. A bucket, a directory and a peer: the tests of `cluster`, `index` and `mesh` |
| S3's errors are named, a region follows from the URL, and a refused conditional write is settled | Unit tests, some with a stand-in server; `interop/run` on MinIO. Nothing has run on Amazon S3 |
| A role's credentials are fetched and renewed | The engine's tests, against a stand-in. Nothing has run on EC2, ECS or EKS |
| Administrative changes are logged; the alert rules work | The CLI's tests, which also check the names of the rules' metrics; `promtool` in `interop/run`, for when they fire |
| The data of each release opens whole, through crashes | [Committed samples](#samples-of-each-release) |
| Nodes can be restarted one at a time; a node does not start beside one of 0.1.0 | `rolling-restart`; the API's tests. `upgrade` takes real nodes of 0.4.0 on, back and on again [while they serve](../docs/upgrades.md), and raises the format |
| A majority starts after a clean stop, and no old disk passes for current; of all who ask at once, only those that can be spared may stop | The simulation, with restored disks, late puts and an accepted loss; `faults/test_stops.py` |
| A whole zone may fail | The simulation: each of three zones is destroyed with every copy that it alone has, cut off under load, and destroyed after another's outage |
| A cluster that has grown or shrunk can spare its minority, or a zone, at once | The simulation: nodes of any zone and role are added and drained under load, with rosters that lag, and then all that may fail loses its disks |
| A late message undoes nothing | The simulation delivers requests between nodes again, up to 130 s later |
| `--roles` keeps kinds of work apart | The simulation: 13 nodes of one role or none, and then without any searcher or compactor |
| Deleted and expired spans leave in the stated time | `reads --remove` watches the bucket. See [an earlier run](figures-to-0.4.md#other-reads) |

## Added in 0.5.0

| Promise | Checked by |
|---|---|
| A job's result is that of its snapshot, less what was deleted or has expired since; its cursor works | The rules above, on its pages; `Scan` |
| Any node answers for a job until it is deleted, and none to another team; it outlives failures, and ends | `Job` |
| It goes on from its finished parts; four may run; it is paced; a long search gets its 400 in time | The simulation and the API's tests. That it is forgotten after an hour has no test |
| `@said` and `@seen`, extracted values, `HAVING`, `first`, `last`, `offset` and `largest` are exact | `Scan`, on first pages and without snippets; `exact` |
| Substrings, patterns, aliases, filters and time ranges are exact | `Exact` and the rules above |
| No answer depends on columns or volumes, while they are built, erased and expired | The same with `--shrink`, which prints how many there were; the simulation, also with damaged ones |
| Nor on stacks | The tests of `index`. Under faults only `faults/test_format_7.py`, which makes one |
| A deleted trace leaves nothing in a stack, a volume or a list of words | The tests of `index`, and the simulation for volumes' objects |
| Answers are the same on data of earlier releases, also after their merges and volumes | `upgrade`; `faults/test_format_7.py` |
| Until the raise, 0.4.0 reads all that is stored and sent; afterwards no node refuses the new forms | `upgrade`; `Status` |
| A call that two spans record counts once; other SDKs' paths | The API's tests and `interop/run`, without faults |

## Samples of each release

Each release's own build made them. All have replaced and deleted spans, and the data folders have unsealed ones too.

| Sample | Formats | Test | What is killed |
|---|---|---|---|
| The data folders and bucket of three nodes after a power cut, with their clients' history | 1 to 6 | `upgrade` in the simulation | Any node, or all, at random from their first start on |
| The folder of `up`, after a kill | 1 to 4 | `release` in the API's tests | The node, after its first answers |
| A bucket | 1 to 4 | `faults/test_upgrade.py` | `restore`, at one write after another; then the new node, at its first checkpoint and its first upload |
| A backup, as it is and after an update | 2 to 4; format 1 had none | The same | The same, and `backup` at one write after another |

For formats 5 and 6, `faults/test_formats_5_and_6.py` opens a bucket, a backup and data folders with annotations and a lost and found, and CI upgrades real nodes.

For format 7, `faults/test_format_7.py` opens the folder and the bucket of a killed node, with a stack, columns of values, roles, lists of words, a volume, a finished job and annotations.
Its thresholds were shrunk, and the test has the usual ones. It then deletes, merges, backs up and restores.

[A patch](../experiments/samples/format-4.patch) shows how the samples of the index, the simulation and the ledger's steps were made.
