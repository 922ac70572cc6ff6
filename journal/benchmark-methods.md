# How the benchmarks count

[The harness](../docs/harness.md) says how to run each. These are the details that a figure depends on, as of release 0.3.0.

## The corpus

A generated trace follows from (seed, team, number). It is model calls and tool calls in turn, then the root span. Each
model call carries the conversation so far, in one of six instrumentation styles. Tools return new logs, code, JSON
records, prose, base64, Chinese, Russian and accented text, up to 20 MB. A team has `--agents` traces in progress, and
their spans arrive in the order that they end.

| | `--repetition 1` (typical) | `--repetition 0` |
|---|---|---|
| mean span | 50 KB | 43 KB |
| text that is distinct, by JSON string | 20% | 96% |
| size of the distinct text after zstd level 3 | 28% | 31% |
| generated by one core | 1.2 GB/s | 235 MB/s |

## The burst

| kind | query |
|---|---|
| `id` | a hex id or UUID from a tool's output, which is in one trace |
| `absent` | a random word |
| `rare-phrase` | 3-6 of the team's 200 commonest words, as they stand in one span; the rarest quarter of those drawn |
| `passage` | 20-200 tokens with their punctuation; some come from system prompts, and so match many spans |
| `common-phrase` | 2-3 common words that at least one span in twenty holds |
| `boolean` | words, ids and phrases with `AND`, `OR` and `NOT` |

Under `--fault` the run fails if an acknowledgment comes 5 s late. A write that has waited 1 s on the frozen node goes to the next as well; writes to the others get no such help.

## Growth

At each size it does three things:

1. It makes the largest team's part of five bursts, 140 searches each, while it sends.
2. It holds its spans back and searches the rows below, one at a time. The tails stay, and merges go on.
3. It flushes, and restarts the nodes with empty caches of the next size. Two seconds after it has begun to send again, it makes one more burst.

The run fails if the generator falls 5 s behind its rate, or the cluster 10 s; in that case it still prints the sizes so far. Ingest's CPU is that of the nodes' processes from the last size to this one,
with merges and without searches.

| row | searches |
|---|---|
| the burst's six kinds | the newest 20; in a second row, with a count |
| `long-phrase` | likewise: 7-12 of the commonest words, as they stand in one span |
| `near-miss` | likewise: such a phrase with one word changed for another common one. `none` shows how many match nothing |
| `oldest` | the burst's mix, oldest first |
| `time-bounds` | that mix within a random tenth of the history; in a second row, with a count |
| `histogram` | rare phrases, common phrases and booleans as the web page counts them: a total, 100 bars, and counts by service, name and status |

| column | meaning (all but latencies are means) |
|---|---|
| `requests`, `+copies` | reads of the store that the replies report, without and with second copies |
| `reported` | the replies' `cpu_ms`, which leaves out sockets and caches |
| `CPU ms` of a row | that of the nodes' processes, less their seals and merges, and less what they use in the pauses around the row |
| `CPU ms` of a burst | `reported`, and for each search what its row used beyond that |

All sizes are fitted by least squares, and extrapolated to the burst of 600 searches from the 40 largest of 900 teams, whose mean search covers 20 TB. Counts
follow a straight line, and have the same queries at every size. Top 20s stop early, so they are taken to grow by the same ratio with each tenfold. Both are also printed the other
way, and where the two differ much, believe neither: a straight line multiplies any noise a hundredfold. "A count, for each TB" is the mean
slope of rare phrases, common phrases and booleans. The model means little for sizes of a few GB, which are mostly tails.

`--idle` measures a team that has 32 traces in progress, is compacted, and sends nothing: at 20 and 200 GB, each on three nodes of 10 GiB with `--caches`
(`10%stored` by default). With `--dir`, a later run of that skips the load. It makes the same searches unless `--run` differs. An answer that the oracle has passed before
is known by its digest, and then only its hits and snippets are checked again; `--verified` shares those digests between folders.

## The rig

| piece | how it is made |
|---|---|
| an alias | The store moves the original's start times, and computes each page's checksum for the new name. Aliases follow each other as the originals do |
| needles | A team has three of the originals only once, a sixth, a half and five sixths of the way back. All searches are drawn from traces that lie wholly in those, so an id stays rare |
| directories | They have a column for each alias, in the nodes' format, and the store makes their frames when they are read. Their numbers of columns are what merges leave, unless `--levels` gives others. Those of small segments are filled up with zeros, so that nodes treat them as long |
| the ledger | The rig writes the records of a backup, and runs `tidewrack restore --quick`. It stops if the nodes would merge aliases |
| ingest | Real, at `--ingest-rate`, after the nodes have fetched their tables. One span in a hundred is replaced, and the largest team deletes a new trace every 20 s |
| the oracle | `build` scans the real load once, and keeps each original's count and newest 20 for each search. A run adds those up, scans what it has sent, and checks every hit, total and snippet |

The tables have means of what the replies report, and `requests` leaves out second copies. A burst's CPU-seconds are those of the nodes' processes, less seals and merges, and less what they used just before it.
The store runs in the rig's process, on `--load-cores`. It needs a socket for each read in flight, of which a node has up to 4,096, and says when it runs out. `scale/rig.sh` has the options of the published runs.
A run's data goes under `--dir` or `TMPDIR`, in files that are mostly holes, and is removed at its end.

With `--searches 1800`, the full build took under seven minutes on 32 idle cores. Its segments follow the timing of merges, so one seed has made eight and ten.

## Stability

| trial | what is done | what is printed |
|---|---|---|
| `surge` | It finds the best rate of the incident's searches beside `--node-rate` of writes. Then it offers ten times that for 20 s, ignoring retry hints | the share of that rate that was answered, the share of the writes' rate that was saved, and when both were normal again |
| `backlog` | It finds the full rate of writes, and sends 60% of that. The senders stop for 5 s and return with all that fell due. Later a third of the nodes freeze for 5 s | each backlog, the share of the full rate at which it drained, and when writes were normal again |
| `slow-node` | The last node runs for 50%, 25% and 10% of each 100 ms, and is then killed. No client talks to it | the p99 of searches and of writes, and their ratios to those with the node dead |

A second is *normal* if nine in ten of the requests that end in it took no more than twice the p99 from before the trouble. Searches are timed by 50 top-20s a second
that obey their hints. The oracle checks all of those, and one in 101 of a surge's answers. At the end the teams must hold exactly the spans that were acknowledged.

## Many machines

| | |
|---|---|
| machines that are missing | Machines answer a roll in the test store until 50 s before the start, and the run is made of those that have. If over a tenth of the stores, nodes or load machines are missing (rounded up), or no node is ready 30 s before the start, every machine ends at once and says why. If a load machine is lost later, its share is not sent, and `pool` fails after printing the rest |
| an earlier run | A store or a node answers the roll only once that run has left its port |
| open files | Under overload, clients and nodes open more connections. Allow stores and load machines several files for each agent |
| faults | A node, a zone or all nodes are frozen, killed, or killed and started with an empty disk cache, by the clock |
| figures | Each machine logs its CPU and steal every second, and a load machine writes its report every ten. `pool` prints a run that was cut short or is still going, and then fails |
| `--senders` | `collectors`, the default, put the next spans of all of a team's traces in a request: about seven traces. `agents` send the same spans in requests of one trace, which keeps to one connection. They close a request at `--request-size` or after 5 s |
| `live` in `pool`'s table | The p99 of the searches that were first sent to a node that no fault had stopped |
| the slowest 3% | For each burst, the mean [critical path](../docs/api.md#where-a-searchs-time-went) of its slowest top 20s that were answered. `client` is the time before the answering node began, such as earlier tries |
| threads | For each burst, and for ingest alone before the first: the cores that threads of each name used, and how much of the time the fullest of them ran and waited. Nodes of release 0.2.0 give neither this nor the paths |

Requests are compressed with zstd. One span in a hundred is replaced, and the largest team deletes a trace every 20 s. Each load machine sends its own *lanes*:
a small team whole, or a part of a large one. A burst's searches are drawn from all that was sent before it, but for at most the newest 40%.

A load machine checks words planted in single requests during the run, and afterwards that each lane holds exactly the spans that were acknowledged and still stand.
It checks its searches by scanning its lanes, up to `--scan` bytes. For a team that several machines feed, that check covers only the machine's own part of each answer.

Without `--urls`, `fleet` starts `--nodes` processes on this machine, and also prints what they spend: CPU for each MB, and for each
search of the bursts that follow `--seconds`, with the busiest node against the mean. A table has each node's CPU, sockets, messages and dials before the first burst. `--idle 30` first prints one with no load.
`--zones 3` deals the nodes out to zones, and `--freeze-zone-at 80,95` freezes the first between those seconds. Bursts that begin meanwhile leave its nodes out; senders don't.

## Ingest

- `--real-links` has the nodes encrypt and compress what they send each other, which they otherwise don't on loopback.
- `--finish-merges` ends the run by sealing everything and merging each team as far as the caps allow, so every byte has been through its last merge.
  A small team's bytes may skip a merge that way, which a longer run would have made.

| row | for each MB that was acknowledged |
|---|---|
| CPU-ms | That of the nodes' processes. The two rows below it are parts of it, and overlap |
| messages, writes, KB, fsyncs | From the nodes' [metrics](../docs/monitoring.md#metrics), so release 0.2.0 lacks them. KB are before TLS |
| KB to and from the store | By the store's own count, with checkpoints and failed requests |

`fleet` prints the same rows after any run without searches, as far as it can know them.

## The test store's ceiling

A signed ranged read costs the store 41-49 µs of CPU, kernel included.

| connections | read | reads a second | p50 | store's cores in use | store's memory |
|---|---|---|---|---|---|
| 3,000 | 16 KiB | 37,000 | 77 ms | 1.8 | 100 MB |
| 8,000 | 16 KiB | 59,000 | 109 ms | 3.0 | 213 MB |
| 8,000 | 8 KiB | 60,000 | 100 ms | 2.5 | 234 MB |

The store ran at 30-100 ms and 0.5% failures, so a p50 over 65 ms is queueing. It was pinned to 4 cores of a 32-core AMD EPYC
machine that was busy with other work (load average 30), so the rates are floors. The object was in the page cache. The load was
`wrk -t6 -c8000 -d10s`, repeating one signed request with a `Range` header.
