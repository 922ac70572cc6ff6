# The history check

## The problem

The simulation runs the cluster's own code against its own idea of disks and networks, and its checker was written beside
that code. A wrong assumption can sit in both. So this check takes its rules from the promises and not from the code, runs
real processes, and sees only HTTP.

## How to judge a million spans

A general linearizability search is exponential in the number of open requests, and clients that abandon requests leave
thousands open. Returning every span in every search would make the record quadratic. Neither was built.

Instead a span's name says which request carried it, and a word in it says which *chapter* of about 300 spans it belongs
to. A search for three chapters returns all that the snapshot has of them. Each hit proves a request saved, and each absence
proves one not saved, unless a deletion or a replacement can explain it. Those facts are compared with times and with each
other in linear time. The record of 159,000 spans and 54,000 requests is 5 MB.

What this gives up: order is checked between pairs of reads, so a cycle that needs three concurrent reads would pass. A count
of a whole team is held between two bounds, which meet only when no request is open.

## Planted bugs

Each was a one-line change, run with three nodes for 170 s (`--seed 1`, every kind of fault) or until the cluster did not recover, on a shared machine.

| Bug | The change | Result |
|---|---|---|
| Acknowledging before the majority | `Writing::replicate` waits for one holder | `Recovers` at the 21st fault, `lag-and-wipe`. No holder had some acknowledged batches, so the wiped node never became ready and searches were refused. |
| Skipping the read barrier | A Raft leader answers queries without confirming that it leads | 88 violations in 32 faults: 39 `Majority`, from 28 s on; 42 reads without acknowledged spans; 7 `Deleted`. |
| Swapping twice | The ledger accepts the outputs of a job that it has already given up or finished | 6,764 violations in 33 faults, from 34 s on: 6,748 `Once`, 9 `Exact`, 3 `Whole`, 3 `Fresh`, 1 `LastCopy`. |

**The first version missed the double swap.** In 27 faults it found nothing. The bug needs a node to be cut off inside a
seal, which takes a fraction of a second in every three. Now half of the faults begin 0-200 ms after a flush is sent, and the
same seed finds it within the first half minute.

Ordinary kills and wipes did not expose the early acknowledgment in either of two runs, presumably because on loopback the other copies land
before the ledger commits. `lag-and-wipe` was written for this. It slows a node's connections to 20 kB/s, so that Raft's small
messages pass while spans queue, and then drops the queues with the disk.

With the barrier skipped, the first stale answer came after 168 s in both of two runs. That a cut-off node answers at all
showed after 26 and 28 s. So `Majority` earns its place as a rule of its own.

## Spans of a realistic size

After the log's records began to share their zstd frames with segments, and tails got a filter, neither this check nor the
simulation reached that code in the ordinary way. Frames begin at 16 KiB of new text, and the spans here had under 600 bytes or
over 1 MB; the simulation's have under 128. The words that were searched for stood at the end of a span. So one request in 25 now
has spans of about 60 KB, and a reader quotes 6-40 words from anywhere in a span. A span's own words follow from its draft and no
longer from its place in a batch, so that the checker knows which copies a quote matches without reading any text.

A fourth bug was planted for this: the tail's filter forgets 8 of every 64 blocks. It gave 203 violations in 60 s. Queries of the
old kinds caught it too, so that run shows that the filter is reached, and not that the quotes were needed.

The early acknowledgment was planted again, in the new replication. A run of 13 mixed faults, with one `lag-and-wipe`, **missed
it**. A run of that fault alone caught it at the first. So one short run says little about durability.

## Resends of large requests

The ledger keeps a part of 512 spans or more as a run, and runs share a Bloom filter that fills as they come. Only one request in 500
is that large here, so it was not plain that this check reaches a shared filter. A fifth bug was planted: a run that joins an open filter
is not added to it. With `--rate 4000` and extents of 20 s, the usual load found it at 3 s, and had 47,712 violations after 200 s. With
one request in 33 that large it had 206,300 after 60 s, and the real code had none in 89 faults and 2.7 million spans.

## Large spans of distinct words, and a kill

A replay that waits for a giant tail to go keeps its turn among the replays, of which a node of 1 GiB has two. So small teams' replays can
wait behind it. To look for that, six teams flooded three such nodes with spans of random ids while nine quiet teams wrote and searched, and
one node was killed. The nodes and the load shared three or four cores.

| Commit | Spans | Quiet teams' longest waits for a search | Their writes refused | Peak memory |
|---|---|---|---|---|
| `8547c37` | 20 MB | 6.6-14.7 s | 5 of 554 | 988 MiB |
| `2e816ba`, two runs | 20 MB | 0.1-8.8 s; 1.2-6.7 s | none | 906 MiB |
| `8547c37` | 30 MB | 3.7-10.7 s | 54 of 304 | 1,146 MiB |
| `2e816ba` | 30 MB | 1.0-2.5 s | 88 of 695 | 896 MiB |
| `2e816ba`, with no kill | 30 MB | 0.8-1.0 s | 93 of 914 | 844 MiB |

No count lacked an acknowledged span. The long waits fit that cause, which was not isolated. Writes are refused without any failure because
tails above their ceiling stop every team.

## Partitions without root

Network namespaces drop real packets, but many containers forbid them. A proxy works anywhere, and can also fail in ways
that dropping packets in one direction can't: with TCP that stops calls both ways, while a firewall rule on a port stops only
the calls of one side. The price is that connecting to a dead or cut-off node seems to succeed; the runs on separate machines
cover that.

On loopback every node calls from one address, so the proxy has to find out who called. Reading `/proc/net/tcp` for each
connection was a mistake: with 39,000 sockets on the machine one read took 1.7 s, the lookups piled up, and the check took 21
cores. It now asks the kernel about the one socket, and only when a partition makes the answer matter.

## What it found

No lost, stale or doubled span. But **partial partitions stopped service for as long as they lasted**:

- A node that could call out, and not be called, went on leading. Its heartbeats and their replies flowed, so nobody held an
  election, and no other node could reach it with a request.
- With one link cut, the node at the far end from a leader was refused, though a third node reached both.
- A node that could be called, and not call out, was still chosen as a writer.

Ten runs on quiet machines (945 faults, 5.3 million spans, no violation) had 29 misses of the goals in 473 single failures, of up
to 10.2 s, and 26 were of these kinds. After the product was changed to serve through partial partitions, 76 such faults gave no
wait over 0.87 s.

It found two more things. With 7 nodes, a search that began just before its node was cut off was refused after up to 6.0 s. The
first version of the report hid that, as it timed only requests sent after the cut. And twice in some 1,800 faults a node took 26-29 s
to become ready, while the others served. In the case whose logs were kept it waited for one seal, whose multipart upload
ended in `NoSuchUpload` after that long. A second read barrier now counts the time already spent, and a lost upload is given up
after 3 s. The refusal was not late again in 693 requests, which supports that fix without proving it.

On a machine shared with other work, at a load of about 100 on 32 cores, the median wait was 0.75 s rather than 0.5 s, and a
plain kill once took 1.7 s. That is why the tests assert no times.

The SDK probe copies a retry policy, so the real Python SDK was run once as well. Four processes with default settings sent
33,066 spans to one node while the other two were frozen in turn for 9 s and one was then killed. All were found.

## The requests that hung after a power cut

On separate machines, some requests got no reply for the client's whole 12 s after a power cut to all, while `kill-all` on one
machine never showed that. A kill makes the kernel reset the connections, and a power cut doesn't. A client whose request has
been received sends nothing more, so it never draws the reset that the restarted machine would answer with. That also explains why
slow disks made it hit a write probe on every node: each was then nearly always waiting for a reply.

The records of that run are gone, so this is shown on a socket that was dropped without a word (`TCP_REPAIR`): a plain client
waited its 12 s, and one with keepalives was reset after 0.9 s. The check's clients now send keepalives. A node that really hangs
still answers them, so nothing is excused. The SDK probe sends none, because SDKs don't.

Looking for a cause in the product found a real one too. A node opened its ports before it had read its disk and the bucket, and
accepted nothing meanwhile. That was a few fsyncs on a slow disk, and unbounded with an empty disk and no bucket. It now refuses.

## A refusal that came late, and that nothing timed

The 5 s were timed only on nodes without a majority. The promise also covers data that is out of reach, so the report now times
every small request to a node that a fault spared. Its first five-node run showed one of 5.07 s, and 16 more store outages with a
wipe gave 5.4, 5.5 and 5.7 s.

The search had waited two seconds on a searcher that was waiting for the store. That searcher was killed, and the next one was
told the request's age as of the first sending, so it waited its whole 3 s again. The deadline of 4.7 s should have ended that, but
it grows by a second for each 8 MiB that the team stores. The simulation's teams are all smaller, so it saw only the deadline. A
scenario with 1,500 segments showed 5.5 s. The age now goes with each sending; that scenario passes, and so did 55 such faults
on real processes, at 4.70 s or less.

One way remains, from reading the code and not from a run. A read that begins when its request is over 3.5 s old gets the whole 3 s,
so that long scans are not hurried. A large team's search that is that old when it first needs a silent store is refused late.

## Floods on shared cores

Overload's figures give each node its own cores. With three nodes on four cores, as `tidewrack up` runs them, cheap searches took
the quiet teams' cached median past 2x in four runs of five, and 20 MB spans in both. `up` rounds each node's share up to two cores,
but `--cores 1` gave 1.65x, 2.14x and 2.22x, so that is only a part of it. During the cheap flood the threads that serve sockets ran
for 1.55 cores and stood in the kernel's queue for another 0.95, and the pool's ran for 2.3 and stood for 2.8. The likely cause is
that a node's fair queues order only its own work, while a quiet search waits behind the other nodes' threads at every hop. Nothing
was changed. Having `up` pin its nodes apart is the first thing to try, and its cost to bursts would have to be measured.

## Readiness is slower than it was

Nodes were once ready within 2.8 s of any fault, on machines of their own. Now many take 5-8 s, also with cores to spare. A node
that lost records waits for their extents to be sealed, and seals now stand aside for up to 4 s during a burst of searches, which
would fit. That was not confirmed. Service goes on meanwhile, but the node counts as failed for that much longer.

The same rule may be what stops writes in a crash loop. With `--faults kill-all --seed 70309` the nodes were up for 2-3 s at a time, and
from the sixth kill on one team's writes were refused as overloaded, for the 48 s until the run ended. Nothing was lost, and the last
flush succeeded. Each start leaves unsealed extents, each of those is one more source for every search, and each start renews the
4 s. With `--cores 16`, which makes a burst eight times as hard to reach, no write waited over 8.1 s. That is one run of each.

A team with more than eight closed extents was then sealed even during a burst, by a rule that [has since been replaced](upkeep-priority.md). With the same seed, the longest wait
for a write went from 41.5 s to 8.0 s, which confirms that cause. Giving a node no credit at its start would also do, but the burst
after a restart is what the rule is for.

## The flood restraint on separate machines

The restraint calls the runtime late after 400 µs, a figure chosen on loopback. Behind tunnels that use a node's own cores it might
rest a team that floods nothing. On commit `8547c37`, with three two-core nodes, one team ingested typical traces through `fleet --teams 1`,
and another made 30 cached searches a second. Each row is one run, and rests are summed over the nodes.

| Offered | Seconds | Other team | Saved | Acknowledged, p50 and p99 | Rested | Its searches' median |
|---|---|---|---|---|---|---|
| 20 MB/s | 15 | searches | 20 MB/s | 20 ms, 32 ms | 0 s | 10.4 ms |
| 60 MB/s | 15 | searches | 60 MB/s | 22 ms, 39 ms | 0.3 s | 10.5 ms |
| 80 MB/s | 20 | searches | 80 MB/s | 23 ms, 176 ms | 4.8 s | 9.9 ms |
| 100 MB/s | 30 | none | 100 MB/s | 26 ms, 350 ms | 0 s | |
| 100 MB/s | 30 | only writes | 100 MB/s | 29 ms, 250 ms | 0 s | |
| 100 MB/s | 30 | searches | 83 MB/s | 1.3 s, 5.5 s | 15.9 s | 11.9 ms |
| 250 MB/s | 30 | none | 126 MB/s | behind schedule | 0 s | |
| 250 MB/s | 30 | searches | 106 MB/s | behind schedule | 22.7 s | 10.9 ms |

Unloaded, the median was 11-13 ms. So up to half of capacity the restraint costs nothing, and at four fifths it makes a steady team fall
behind; two shorter runs there saved 87 and 95 MB/s. Nothing ran without the restraint, so what it gained the searches is not known.

The first runs "alone" rested too, for up to 7.6 s in 20 on one node, over 10 s after any other team's last request. Only a cluster that
had never held another team's spans did not. The code has two ways to that, and neither was isolated. A window ends only when a slice is
served, so a search just before the pool went idle is dated to when the next work comes. And loading fingerprints after a seal or merge
is work of the search class.

## The changed restraint, on one machine

The restraint now takes only clients' searches as a reason to rest, and ignores lags below a round trip between nodes. **That has not
been measured on separate machines**, which is where the second change matters. The same load ran for 30 s on loopback, with two cores of a
shared machine for each of three nodes. Each row is one run, and unloaded the median was 3.5-6.1 ms.

| Commit | Offered | Other team | Saved | Acknowledged, p50 and p99 | Rested | Its searches' median |
|---|---|---|---|---|---|---|
| `8547c37` | 100 MB/s | searches | 100 MB/s | 10 ms, 156 ms | 11.3 s | 4.5 ms |
| | 100 MB/s | searches | 100 MB/s | 10 ms, 250 ms | 11.6 s | 4.4 ms |
| | 400 MB/s | searches | 120 MB/s | behind schedule | 27.2 s | 4.9 ms |
| `2e816ba` | 100 MB/s | searches | 100 MB/s | 9 ms, 110 ms | 1.5 s | 4.4 ms |
| | 100 MB/s | searches | 99 MB/s | 27 ms, 650 ms | 18.3 s | 5.0 ms |
| `2cfa1d1` | 50 MB/s | searches | 50 MB/s | 7 ms, 18 ms | 0.2 s | 4.2 ms |
| | 100 MB/s | none | 100 MB/s | 11 ms, 101 ms | 0 s | |
| | 100 MB/s | searches | 81 MB/s | 400 ms, 6.0 s | 35.9 s | 4.7 ms |
| | 100 MB/s | searches | 89 MB/s | 25 ms, 3.6 s | 25.0 s | 4.3 ms |
| | 400 MB/s | none | 132 MB/s | behind schedule | 0 s | |
| | 400 MB/s | searches | 92 MB/s | behind schedule | 43.8 s | 4.3 ms |

`2cfa1d1` rested every flood of ingest for longer, and moved their smaller bodies on the pool. On shared cores that took a flood of repeated text
from 2.5-3.2x to 1.8-2.2x for the quiet teams. Here it made a steady team at three quarters of capacity fall behind, and gained the searches
nothing that shows.

Two remedies ran. Moving the bodies without the longer rest kept 100 MB/s twice, and gave 1.5-2.1x under repeated text. `308bc62`, which was kept,
rests for longer only while the doors refuse 16 requests or more in a window, and gave 1.4-2.1x. By then the machine was faster, so that 100 MB/s
hardly caused a rest. The last two rows ran one after the other, and are the fair comparison.

| Commit | Offered | Saved | Acknowledged, p50 and p99 | Rested | The other team's median |
|---|---|---|---|---|---|
| `308bc62` | 100 MB/s, twice | 100 MB/s | 6 ms, 25-45 ms | 0.2-0.3 s | 3.3-3.4 ms |
| | 400 MB/s | 165 MB/s | behind schedule | 11.5 s | 3.5 ms |
| `2cfa1d1` | 135 MB/s | 98 MB/s | 3.8 s, 8.3 s | 22.4 s | 3.5 ms |
| `308bc62` | 135 MB/s | 135 MB/s | 21 ms, 300 ms | 10.0 s | 3.7 ms |

## Direct writes, shared pages and the upgrade to format 3

**Power cuts.** Three runs on separate machines had 21 power cuts to all, 11 of them with a minority's disks lost, and 1.37 million
acknowledged spans. None was lost. The first two (five nodes, seed 9301; three nodes, seed 9302) reported 254 and 213 violations, all of the
snippet rule below. The third (`ac4f73b`, seed 9303) had the new rule and none. The nodes' open files showed `O_DIRECT`. These machines keep
a direct write without a sync, so the runs test the zeros, the files' lengths and recovery, and not the sync itself.

**The snippet rule asked for more than is promised.** It wanted the word `tidemark`, which stands beside the chapter's word but is not in
the query. Once a common word beside a rare one got no snippet of its own, right answers failed. Now a hit needs one to three snippets, and each
must hold a term of that hit, where one of them used to be enough.

**An outage that was the proxy's.** With two of five nodes split off for large packets (seed 9311, at a load of 105), every node lost every
other for 5.5 s, and none had called itself sick. The proxy looked up each new connection's caller on its own two threads. With the check
held to a third of a core, one victim then stopped the others for 6.7 s at the median. With the lookups moved off those threads it was 1.6-1.9 s,
as on a free core. Two victims still starve a proxy that has so little. That run and one on three nodes (seed 9312) had 64 faults and no violation.

**The load does not reach shared pages.** Tails share a page only with three open extents, and a writer takes 5 MB/s for each core. So a
separate client with a plain model sent 40 MB/s of filler beside spans that it replaced, and had four or five writers in nearly every round. With a bug
planted, so that a tail which gave a replaced span was not asked again, 67 of 200 answers were wrong. The real code had none in 892.
`history` [now reaches them](#answers-that-rest-on-many-spans-and-a-retention).

**Floods could not be judged on that machine**, whose host took up to half of the CPU. Side by side, a flood of cheap searches took the others' median to
32, 21 and 21 ms with `751130b`, and to 708, 235 and 28 ms with the new code; unloaded medians ranged from 5 to 470 ms. `unavailable` had a refusal
after 5.56 s at a load of over 100. No node of 1 GiB passed 901 MiB.

`distinct-words` ended in a 503 in all five runs of the `quick` profile. Its client gives up after 30 s, and on that machine even `751130b` took 22 s to find and read
the four spans that it had acknowledged. Another optimised build of the new code took 25 s, so the likely cause is a slower build and a thin margin.

## Answers that rest on many spans, and a retention

A plain hit proves that its request was saved, and an absence that it was not. A sum or a `TRACE` proves neither, so it has another rule.
Its answer depends only on which spans there are and on their stages, and no order of requests changes a span's highest stage. The other reads have
already settled most requests. The checker tries every subset of those that are left, with the deletions in flight and each possible cutoff,
and one must give the whole answer. It gives up after scanning a million spans, and counts that answer as not judged.

A retention is judged without a limit on time. The wall clock bounds the cutoff from above. A saved span that a read lacks bounds it from below, for that
page and all later ones. It is set only once, because a setting whose reply was lost may take effect later and move the cutoff back. It has a team of its own,
so the others' spans must still last for the whole run.

A second writer took 10 MB/s, which a test can't afford. `--writer-rate` lowers that to 32 KiB/s on all nodes but one. The rate of a group's leader counts, so a team
also goes back to one writer now and then.

Two runs of 240 s with every kind of fault, on three and five nodes (seeds 42 and 41), had 75 faults and no violation. They judged 3,683 such answers, and left 9 open.
The test in CI took 84 s, and 83 s beside it with the earlier load.

## Earlier runs

These are of `751130b` and the builds before it.

### Faults on real processes

Eleven runs of `history` with every kind of fault, on a shared machine with up to four times as much work as cores: **537 faults,
5.7 million acknowledged spans and 345,000 checked answers, with no violation.** No refusal took over 4.70 s. In each of the first four,
searches took **1.5-2.05 s** to resume after a node's links began to drop large packets (goal 1.5 s).

| Commit | `--nodes` | `--seed` | `--seconds` | Other options |
|---|---|---|---|---|
| `d754fcd` and `e4e4104`, each | 5 | 9471 | 300 | `--memory-limit 1GiB` |
| | 3 | 9472 | 300 | Those for large segments |
| `0b2d717` | 5 | 9211 | 300 | `--memory-limit 1GiB` |
| | 3 | 9212 | 300 | Those for [large segments](../docs/testing.md#exact-answers-on-large-segments) |
| `7b86e05` | 5 | 91507 | 330 | |
| | 3 | 91308 | 330 | `--memory-limit 1GiB --rate 4000 --up-arg=--seal-after=20s` |
| | 3 | 91309 | 330 | Those for large segments |
| `d6b5241` | 5 | 91501 | 400 | `--memory-limit 1GiB` |
| | 3 | 91302 | 330 | `--memory-limit 1GiB --teams 1 --rate 3000 --segment-max-spans 10000000 --memory-cache 8MiB` |

Each of three planted bugs failed a run of at most a minute: one second reading in 500 left out (100 violations), one position left out
of each set of rows, in a build that makes sets for small segments too (95), and uploads that were not read back (4).

### How soon service resumes

These figures are from release 0.1.0. Ten runs of `history`, each on three or four cores of a shared AMD EPYC machine, with data in RAM: **521 faults,
6.9 million acknowledged spans, 3,414 deletions and 392,000 checked answers, with no violation.** None was lost, stale or doubled.

| Commit | `--nodes` | `--seed` | `--seconds` | Other options |
|---|---|---|---|---|
| `308bc62` | 5 | 80410 | 330 | |
| | 3 | 80409 | 330 | `--memory-limit 1GiB --rate 4000 --up-arg=--seal-after=20s` |
| `2cfa1d1` | 5 | 80408 | 330 | |
| | 3 | 80407 | 330 | `--memory-limit 1GiB --rate 4000 --up-arg=--seal-after=20s` |
| `2e816ba` | 3, 7 | 80401, 80403 | 330 | |
| | 5 | 80402 | 330 | `--memory-limit 1GiB` |
| | 3 | 80404 | 330 | `--memory-limit 1GiB --rate 4000 --up-arg=--seal-after=20s` |
| | 3 | 80405 | 300 | `--memory-limit 1GiB --rate 2000 --up-arg=--seal-after=20s` † |
| | 5 | 80406 | 270 | `--memory-limit 1GiB --up-arg=--seal-after=20s` † |

† With the share of requests that have thousands of spans raised from 0.2% to 3%, in the harness's `history/load/writes.rs`.
The three commits differ only in how a flood is restrained.

Probes stay with one node and one team. They rest 100 ms after a success, so a gap can be that much longer than shown, and
retry 50 ms after a failure. A fault's figure is the longest wait of any probe on any node that it spared. Another probe exports
with the retry policy of the OpenTelemetry SDK for Python 1.46.

| One node fails | Faults | Searches resume: median, worst | Writes resume: median, worst |
|---|---|---|---|
| Goal | | 1.5 s | 3 s |
| With 3 nodes | 164 | 0.49 s, **1.67 s** | 0.49 s, 1.72 s |
| With 5 nodes | 75 | 0.47 s, **1.82 s** | 0.46 s, 1.30 s |
| With 7 nodes | 23 | 0.52 s, 1.45 s | 0.50 s, 1.37 s |

- Three faults missed the goal for searches. All were `lag-and-wipe`, where the wait includes up to 1.5 s in which the node's links
  are slow but alive. No other kind passed 1.23 s.
- With two nodes failed (57 faults), the worst waits were 1.59 s for a search and 1.71 s for a write.
- **A store outage can stop a team's writes for as long as it lasts,** because the check for resends may need the bucket. That passed
  3 s in none of 28 outages, and in 7 of 26 with a wiped disk as well. The longest was 4.6 s here, and 9.1 s in the runs of commit `1b93b7a`.
  Searches waited up to 3.3 s.
- In a rolling restart, a client that stays with one node waits for that node: 2.1 s at the median, and 4.6 s at worst.
- On the nodes that a fault spared, the SDK's policy dropped none of 10,604 batches during single failures, and none of 2,547 during
  store outages. It dropped none of 2,857 during rolling restarts. With more than a minority failed it dropped 107 of 1,600.
- Without a majority, all of 10,680 requests were refused or overtaken by the repair within 4.70 s. Of 559,000 requests to nodes
  that a fault spared, none took over 4.51 s. Uploads of over 200 spans or 1 MiB are not timed.
- Every node was ready within 5.9 s of a fault's end. After a kill of all nodes the median was 1.8 s.

With a bug planted in the ledger's filters, so that some resends went unrecognised, 200 s of the run with seed 80404 found 47,712
violations.

### Sick nodes

Two runs of an unoptimized build on a shared machine with twice as much work as cores: three nodes with `--seed 1`, and five with `--seed 2
--up-arg=--peer-tls`. Each kind struck eight times, of which two hit two nodes at once.

```sh
tidewrack-harness history --faults lose-bucket,expire-keys,drop-large-packets,slow-disk,starve-cpu --max-faults 20 --seconds 400 \
  --rate 300 --memory-limit 1GiB --up-arg=--memory-cache=1MiB --up-arg=--disk-cache=0
```

| Fault | `/readyz` failed within | Refused by other nodes in the first 3 s | Refused later | p99 later |
|---|---|---|---|---|
| `lose-bucket` | 2.21 s | 0 | 0 of 7,972 | 0.43 s |
| `expire-keys` | 2.22 s | 0 | 0 of 8,217 | 0.40 s |
| `drop-large-packets` | 1.46 s | 0 | 0 of 6,771 | 0.38 s |
| `slow-disk` | stays ready | 0 | 0 of 8,335 | 0.38 s |
| `starve-cpu` | 3.66 s | 7 | 0 of 6,673 | 0.99 s |

Until a starved node had stood aside, writes through the others waited up to 4.0 s, and 7.3 s with two starved.

### Exact answers on large segments

As of commit `0b2d717`, all 2,464 answers of `exact` with seed 91514 were exact, as were those on 3.3 GB of real traces. With `d754fcd` the real traces also
passed with `--seed 9214`, whose [count by whole conversations](../docs/api.md) is refused once or twice before it is answered.

### The simulation

As of commit `1b93b7a`, seeds 6,031,000 to 6,031,399 and 6,032,000 to 6,033,199 all passed: 27,800 faults, 328,000 acknowledged
requests and 132,000 judged reads.

### Separate machines

Three runs of `history --urls` on commit `8547c37`: 439 s with 5 nodes, 397 s with 3, and 142 s of power cuts with 3. **1.08 million
acknowledged spans, 1,102 deletions and 144,000 checked answers, with no violation.** No node died by itself. The table below is of those runs.

One run of `bca0e02` on five nodes had ten faults, among them partitions, lost disks and power cuts to all: 297,471 spans and 42,783 checked
answers, with no violation. The nodes that a fault spared resumed within 0.61 s.

Each node has its own two-core AMD EPYC virtual machine, with `--memory-limit 2GiB` and the short extents and small segments of the
local check. The store and the clients have a machine each. Traffic goes through tunnels, and the machines' speeds vary. A power cut
discards what was not fsynced, and a partition drops packets. Faults are made from outside, and matched with the record by their times.

| Fault | On the nodes that it spared |
|---|---|
| One node loses power, with or without its disk; is paused; is cut off, both ways or one; has a full disk; is destroyed and replaced. Two of five lose power, with or without their disks, or are cut off | Searches and writes resumed within 0.63 s. The SDK's policy dropped nothing |
| One link cut | No wait over 0.59 s. A node at either end may fail `/readyz` until the link is back, though it serves |
| Links with a round trip of 20 ms that lose 5% of packets, reorder 5% and double 2%; one disk at 20 operations a second | No wait over 0.47 s |
| Clocks an hour ahead and an hour behind, also through power cuts | No effect |
| The store cut off for 10 s | Every refusal came within 3.2 s. Searches waited up to 3.1 s, and writes up to 6.3 s |
| No majority, by partition or power cut | None of 896 requests got a 200, and every refusal came within 4.8 s. A node that was paused for 6 s refused what it held on waking |
| A majority's disks full for 9 s | Searches were refused as well as writes, within 4.4 s. All nodes were ready about 2 s after space was freed |
| A power cut to all, 12 times: 8 with disks at 40-300 operations a second, and 5 with a minority's disks lost | Searches resumed within 1.8 s of the restart, writes within 3 s, and all nodes were ready within 5 s. The SDK's policy dropped 28 batches, all with slow disks |

Those batches were on a machine when it lost power. It closes no connection, so [only the client can end that wait](../docs/failures.md#what-a-client-must-do).

With the nodes' `fsync` made to do nothing, one power cut that discarded 2 s of writes gave 2,716 violations.

## Followers, annotations and keys across teams

These rules were written from the contract, before their author had read the product's code for them. Each has histories in the unit tests that break it. No bug was planted in the product for them.

| Feature | How it is judged | Not taken |
|---|---|---|
| `after` | A span that a page lacks counts as shown in the copy that the follower already has. So each step is a whole read of its snapshot, and all the old rules apply | Comparing only at the end would pass a span that comes a step late |
| `at` | It shares one snapshot, and all evidence, with the read that took it | |
| Annotations | A name has seven requests, each sent once. A read is right if some order of them gives it, within the times that its spans allow | Rules like the spans' need many cases for removals and overriding |
| A key across teams | Its pages are split into one read for each team. The client checks their order and total | |

A model tester also sent 22,432 requests to every route and MCP tool, with such keys and with other keys' cursors and tokens. None showed a team that was not covered, or wrote. But a search with `?team=` and `wait_ms`
got a span that was saved after its key's revocation, since the key was checked only as the request began. It is now checked again after each snapshot.

## The load and the faults in 0.3.0

**The load** is three teams with the same ids and words, and about 1,000 spans a second. Each mostly has several writers. Requests have 1 to 6,000 spans, up to
12 MB, in one trace or many. Most spans are short, and some have tens of kilobytes or megabytes. Clients resend to other nodes, at once and minutes later; they replace spans, hang up early and
abandon requests. They delete traces, revoke keys, flush, search, count, read traces, outlines and transcripts, and page from node to node, also with `fields` as a table's export does.
Other teams come, write and are deleted meanwhile, and at the end every deletion must leave the bucket.
They also search for phrases of 6-40 words from anywhere inside a span, which must find that span alone until it is replaced.
Running spans are told from finished ones in eleven ways: by phrases of two, four and six common words, `:=` on a text and on a number,
a comparison, a prefix, a word after an escape, and three patterns. A finished span has a near miss of each.
Other searches have up to two conditions with `TRACE`, `THEN` and `NOT`, with `sum`, `count_by`, `aggregate` and `group_by`.
Followers pass snapshots on with `after`, `wait_ms` and `at`. Others annotate traces and spans, or search with keys across teams, which are then revoked or expire.
A fourth, small team has a retention that removes its spans after about 15 s. With `--urls`, the nodes' clocks must be within 2 s of the check's.
Extents are sealed after 3 s and segments hold at most 5,000 spans. The store adds 30-100 ms and fails 0.5% of requests.

**The faults** come one after another, in shuffled rounds. Most last 3 to 10 s, three in ten end within 1.2 s, and half begin
during a flush. Nodes reach each other and the store through a proxy, which holds the bytes of a cut link and delivers them when it heals.

| Hits | `--faults` |
|---|---|
| The processes of a minority | `kill`, `pause` |
| Its disks, after a kill | `wipe`, `roll-back`, `tear-log`, `corrupt-log`, `lag-and-wipe` (its large messages queue first) |
| Its network | `isolate`; one-way: `mute`, `deafen`; partial: `block-calls-in`, `block-calls-out`, `drop-link` |
| Its health | `lose-bucket`, `expire-keys`, `drop-large-packets`, `split-large-packets` (they still pass among the victims), `narrow-bucket` (they are dropped to and from the store), `starve-cpu`; `slow-disk` and `hang-disk`, which compile a small library with `cc`. These last 7 to 10 s |
| The store | `store-outage`, `store-outage-and-wipe`, `corrupt-uploads`, `throttle-store` |
| Read barriers | `hold-barriers`: again and again, some nodes' calls to the teams' ledger groups are held for up to 2.5 s, while all their other calls pass. It needs nodes of this release, without TLS between them |
| Each node in turn | `rolling-restart`; and only if named, `upgrade`: to a [made-up next release](rolling-upgrades.md#the-test), back, on again, and the raise |
| More than a minority | `kill-majority`, `pause-majority`, `isolate-all`, `kill-all`, `kill-all-and-lose-disks` |

Its clients send TCP keepalives, so that a connection to a machine that has lost power is not taken for a hanging node. The probe that stands for an SDK sends none.

## The last check of 0.3.0

A model tester ran these on a release candidate. All but the floods ran at once on eight cores, so their times mean little. Only the harness is in the repository.

| Check | Covered | Wrong or lost |
|---|---|---|
| `history`, seed 800 on five nodes, and 801 on three with `--memory-cache 8MiB` | [See the docs](../docs/testing.md#the-history-check). The slowest request to a spared node took 6.05 s | 0 |
| HTTP and gRPC clients of five nodes, whose disks drop or tear unflushed sectors at a power cut | 18 faults, 2,534 reads | 0 |
| Pages, totals and cursors against brute force | 11,593 pages | 0 |
| The query language against [an oracle from the docs](count-off-by-one.md) | 1,535 searches, 569 with measures and 550 with annotations; 13 kills, 11 changes of retention | 0 |

`overload --size 200MB` ran once on each of two builds, on three nodes of two cores. The runs are not alike, and two figures got worse. Whether the changed door did that was not tested.

| | `20d7ef64`: 1 GiB, 5 s, reserved cores | The candidate: 2 GiB, 4 s, unreserved cores |
|---|---|---|
| Others' median under `cheap` and `counts` | 0.89x, 0.82x | 0.77x, 0.80x |
| Under `tiny-spans` | 1.31x | **1.97x** |
| Under `big-spans` | not run | 1.30x |
| `instant`: p50 and p99, ms | 458, 1,463 | **1,350, 1,739** |
| The longest wait of an admitted search, ms | 1,746 | 1,507 |
| A node's peak memory, MiB | 483 | 1,090 |

Some commits earlier, `3c5a21d2` gave 2,355 pages and 195 searches rightly with the index's thresholds shrunk. One try got a 503 without any fault, on a machine at a load of 100.

## Before release 0.2.0

The runs below are from before the fixes of release 0.2.0. They had a load without `TRACE`, patterns, sums or a retention, and mostly one writer a team.

### Faults on real processes

```sh
tidewrack-harness history --nodes 5 --seed 9331 --seconds 200 --memory-limit 1GiB
tidewrack-harness history --nodes 3 --seed 9332 --seconds 200 --teams 1 --rate 4000 --segment-max-spans 10000000 \
  --memory-cache 8MiB --disk-cache 200MiB
```

These two runs, and two of 220 s with seeds 9321 and 9322, had **117 faults, 1.05 million acknowledged spans, 655 deletions and 74,000
checked answers, with no violation.** They ran on a shared machine of 32 cores at a load of 25-75, which inflates the worst times.

| While one node fails (70 faults), on the others | Goal | Median | Worst | Faults over the goal |
|---|---|---|---|---|
| Searches resume | 1.5 s | 0.21 s | **4.94 s** | 5 |
| Writes resume | 3 s | 0.20 s | **5.85 s** | 3 |

- A fault's figure is the longest wait of any probe. The worst were a `wipe` in which the check itself stalled for 6 s, and a
  `drop-large-packets`. After a `kill` or a `pause`, nothing waited over 0.67 s.
- A probe with the retry policy of the OpenTelemetry SDK for Python dropped none of 2,288 batches in those faults.
- Without a majority, all of 1,319 requests were refused or overtaken by the repair within 4.70 s. Of 115,000 requests to nodes that a
  fault spared, **two took over 5 s**, and at most 5.23 s.
- A node that had lost its bucket, its large packets, its disk or its CPU failed `/readyz` within 3.1 s.

### Five machines

`history --urls` ran for 300 s at 2,000 spans a second on five virtual machines of two cores, with ext4 and direct writes. The store and the clients
had a machine each. It had **576,000 acknowledged spans, 372 deletions and 50,000 checked answers, with no violation.**

| Fault | Result |
|---|---|
| One node loses power, is paused or is cut off one way; two are cut off, or lose power and their disks | The others resumed within 0.75 s |
| No side has a majority | Every refusal came within 4.7 s |
| A power cut to all, 8 times: three with two disks lost, two with disks at 200 operations a second, one during a restart and one without the store | Service was back 2.7 to 6.6 s after the cut. The SDK's policy [dropped a few batches](../docs/failures.md#what-a-client-must-do) |

These power cuts discard what is only in the page cache. They keep every direct write and tear no block, so they can't show that a
direct write is also synced.

### Upgrades and wide teams

A client that waits for each acknowledgment compared pages, totals, sums, traces, `REGEX` and `THEN` with a plain model. It is not in the repository.

| Case | Answers | Wrong |
|---|---|---|
| Three nodes, and five, are killed in format 2 with merged, sealed, unsealed, replaced and deleted spans. They are upgraded, killed again and compacted | 699 | 0 |
| One team has up to five writers and a large segment, and replaces and deletes spans while nodes are killed, paused and wiped | 500 | 0 |
