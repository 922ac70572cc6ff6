# Scaling to a hundred machines

Each section is a bottleneck in the order that it was met. The machines are virtual, with two cores each and tunnelled
links; their speed differs by up to 2x and changes from minute to minute, so a difference of a tenth means nothing. The
load is `tidewrack-harness fleet`: 900 teams, 15 MB/s and 300 agents for each node. [earlier-clusters.md](earlier-clusters.md) has the figures that followed.

## 0. On one machine

A hundred processes formed a cluster in 2 s, moved 80 seats to their places, and idled at 0.4% of a core each (1.7% at
most). One group with 400 TB of records (99,558 segments, each with a directory of its own, the worst case) checkpoints to
17 MB in 57 ms. A tick takes 0.8 ms, and the largest team's catalog 3 ms and merge plan 9 ms. I had expected the ledger's
size to need work. It needed none; all the trouble was in the write path.

## 1. Extents closed before a trace came back

The first run, 10 nodes at 150 MB/s, stored 26% of its input, though only a fifth of the text is distinct and that
compresses threefold. Each node sent and received 28 MB/s for its 15 MB/s of input, and spent 23 ms of pool CPU on each MB
of ingest and 20 on upkeep.

The single-machine benchmarks have 32 agents a team, so a trace's next model call comes a moment later. With 3,000 agents
it comes seconds later. A writer kept 64 MB of open text in all, to bound the rebuilding after its death, and so its extents
lasted about 8 s: most calls met an extent that had never seen their history. Everything downstream paid for it twice.

| | Before | After |
|---|---|---|
| text in one extent | 16 MB | 40 MB |
| open text of a writer | 32 MB a core | 32 MB for each core of the other holders, who share the rebuilding |
| memory for tails above the first GiB | 14% | 24% |
| which extent goes when space is short | the largest | the largest by size times age |
| ingest CPU on the pool | 23 ms a MB | 13 ms a MB |
| bytes that a node receives | 28 MB/s | 17 MB/s |

The "after" column is from 30 nodes at the same load for each, and includes section 2. Passed over: priming a new extent
with the last one's text. It saves replication, but each segment must still index and store all the pieces that it uses.

## 2. Hashing leaves one writer at twice the mean

In that first run one node, which also lost 15% of its time to the hypervisor, fell behind. Its retired tails were dropped
after 5 s to make room, then rebuilt for sealing: 320 rebuilds, against 2 to 22 on the others. That made it slower still,
and acknowledgments reached 111 s.

- Slots went from 6 to 3 MB/s, so that a node's load is a sum of more and smaller parts.
- A writer more than 20% above the mean asks the ledger to steer one team away (`write/balance.rs`). I weighed weights in
  the roster instead; each change of a weight would make every node rank again, and moves teams that are not the problem.
- A tail is dropped only after 20 s, so back-pressure comes before thrashing.

On 30 nodes, ingest CPU then ranged from 13.5 to 24.6 s a node, with at most one rebuild on any, at 450 MB/s.

## 3. Searches waited for large spans, and for seals in step

On 30 nodes the burst's p99 was 1,180 ms. All extents had opened together and were sealed together, so lifetimes now vary
by 40%; that run gave 643 ms. The log of slow searchers then showed three more causes:

- A tail's lock was held while a 20 MB span was tokenized. A large team has dozens of tails, so one was usually busy. The
  work now happens outside the lock or in 1-2 ms slices.
- A search that planned just before a swap found the writer's tail gone, and made the next holder rebuild all of it. A sealed
  tail now stays for a few seconds.
- Six large merges ran at once on a two-core node. There is now one for each core but the first.

## 4. A team that starts fast never got wider

The first run on 100 nodes failed outright. The largest team began at 200 MB/s with one writer. Requests timed out in its
queue, so almost nothing was committed: 5,583 spans in all. The ledger set a team's width from committed bytes, and so saw a
small team. On 30 nodes the same start had cost 6 s and hidden the flaw.

A writer now reports what it is offered (`write/inflow.rs`), and refuses at once when half a second of work is waiting. A
gateway whose last request failed asks the ledger for the width, where before it learned that only from a commit. The same
start then cost 1.9 s at p99 in the first ten seconds, and the rate was held from the first second.

## 5. Some machines are always sick

Of 100 machines, about ten at any time lost a quarter of their CPU to the hypervisor or to kernel threads. Every search of a
wide team waits for the slowest. A node whose small writes take five times the median now asks to rest
(`members/lag.rs`).

My first version let any node rest, up to a quarter by its own stale count. Under a flood many asked in the same second; the
others took their work and asked in turn, and ingest fell from 1.5 to 0.66 GB/s. Now the root leader grants rests, to the
slowest tenth at most.

## 6. Messages cost more than bytes

A write is about 30 messages and 10 fsyncs, half of them Raft's. In a profile of one node, sockets, tunnels and the kernel's
disk threads took four times the CPU of the index. Group leaders had all that on top of a writer's load, and most slow
searches on 100 nodes were slow read barriers at three of the sixteen. Commands now leave together every 4 ms while others are
uncommitted, which leaves a lone command as quick as before.
A busy group's commands leave every 8 ms, and leading a group counts toward a node's load, so that a leader sheds teams. I did not
measure these two apart from the rest, and the next run was on slower hosts, so their gain is unknown.

## 7. Overload that fed itself

The next run at 1.5 GB/s saturated from the start. Every node lost a fifth of its time to the hypervisor, and ingest cost 20 ms of
pool CPU a MB where 30 nodes had needed 13. At 1 GB/s the same machines held for 330 s at 82% CPU. Then a 20 s flood of counts tipped
them over, and they stayed over for 190 s after it had ended. Three things kept them there:

- **Refused uploads were not free.** Nodes received 20-45 MB/s while saturated, against 17 when healthy. Clients send a refused request
  again after 1-2 s, and the kernel and the tunnel have carried it before the door sees it.
- **Merges did not yield.** A node refused a large merge when it lagged its peers, but when all are slow none lags. Upkeep took more pool
  CPU than ingest over that run: 13,262 s against 11,758.
- **The ingest door saw only its own node**, while the wait was at the writers. So gateways admitted requests that were written and then
  ran out of time, or were sent to a second writer.

[ingest-overload.md](ingest-overload.md) has the cures.

A warning about all the numbers here: later, on other hosts, the *same build* held 1.5 GB/s at 1.08 cores a node, and 30 nodes
answered 1,200 searches a second where they had failed at 300. Much of what I had taken for a flaw of the design was a bad day for the
hypervisor. Since then I compare only runs on one set of machines, minutes apart.

## 8. A wide team's searches

On those better hosts, 30 nodes at 300 MB/s took bursts of 3,600 at a p99 of 393 ms. A hundred at 1.5 GB/s took 600 at about 500 ms,
1,800 at 1.8 s and 3,600 at 6.2 s, and collapsed at 7,200. So more machines answered fewer searches. I had blamed the number of calls
to writers. Profiles of the busiest nodes and of the median one showed three causes, and the calls were the least of them.

**Half of all search CPU was scanning tails.** A tail has no postings, which makes ingest cheap, and a phrase of known words scanned its
whole token stream. The largest team has gigabytes unsealed, whatever the number of machines that hold them.

| Option | Result |
|---|---|
| Postings in the tail | Not built: it puts back on every write the cost that only searched teams should pay |
| Seal sooner | Undoes section 1 |
| A filter of runs of 1-3 terms for each block of the stream (`tail/sketch.rs`) | Kept. The scan fell from 9,800 profile samples to 2,550, and the search pool's CPU from 4.5 s to 2.7 s |
| Ask the newest few tails first, and give the rest the page's last key | Kept. A common phrase passes every filter, but then needs only each tail's newest spans |

The sketch's commit says "twentyfold". That was the one function that I had looked at; with the rest of the scan it is fourfold.

**Six coordinators carried the largest team**, and saturated at 140 of its searches a second, mostly on directory reads. Few coordinators
keep a team's view and directory pages warm, so their number now follows the crowd that they report (`read/route.rs`). In my first version
a gateway learned of the crowd only from a reply, which in a sudden burst comes too late; a coordinator with twice its share now sends the
search back at once.

**The largest team had 67 writers**, from the small slots of section 2. Now that writers shed load, slots can be large again. Three runs
on the same machines:

| MB/s for each writer | 3 | 7 | 11 |
|---|---|---|---|
| cores busy, a node | 1.05 | 0.89 | 0.81 |
| acknowledgment p99 between bursts, ms | 50-130 | 35-47 | 35-57 |
| p99 of a burst of 600, ms | 404-537 | 454-472 | 413-505 |
| of 1,800 | 1,385 | 1,042 | 490 |
| of 3,600 | 10,442 | 1,834 | 1,233 |

I had expected a trade of ingest balance for search speed, and ingest got cheaper too: a request is split into fewer parts. A slot is now
5 MiB/s for each core, and 12 at most.

Passed over: caching each team's ranking of the nodes. It looked wasteful in the code and did not show in any profile.

## 9. Every node reported to one

With 900 processes on one machine the cluster formed in 7 s and a node idled at 0.2% of a core, but the root leader took 30%. It got 900
heartbeats a second, and weighed every member for every seat in every round. Beyond 128 members, sections of 32 now report through a deputy
(`members/heartbeat.rs`), and a node whose deputy is silent or out of touch goes to the leader itself. Gossip would spread the cost further, but
the roster has one author anyway, and a failure would take several rounds to reach it.

## 10. One owner for the largest segment

Section 8's runs ended after four minutes. In a run of ten, a burst of 1,800 at 380 s had a p99 of 8 s, where the same burst earlier had
had 490 ms. The mean node was at 0.85 cores. Two nodes were saturated, with 83 MB/s coming in from the store and hundreds of steps queued:
merges had by then made segments of gigabytes of input, most searches of a team read its largest ones, and each had one owner. Hashing evens
out many small things and does nothing for a few large ones.

| Option | |
|---|---|
| A busy searcher sends the question back, and the next in rank takes it | Not built. It also handles a slow machine, but the next is cold just when speed matters, and when all are busy it only adds calls |
| More owners while the team's coordinators are crowded | Not built. Also cold, for the whole of a 3 s burst |
| An owner for each searcher's share of the team's bytes that the segment holds (`views/catalog.rs`) | Kept. It needs no signal, and tables are fetched ahead. Where nodes hold many segments each, it changes nothing |

| p99, ms; two runs on the same machines | 600 | 1,800 | 3,600 |
|---|---|---|---|
| one owner | 454-764 | 8,027 | 7,221 |
| an owner for each share | 447-532 | 809-1,180 | 5,302 |

The price is in the caches: each owner fetches the common words' lists for itself, and the median rare phrase went from 2.6 to 3.7 MB. At
3,600 the nodes now have CPU to spare, and the test store's machine that holds the hottest object sends 400 MB/s. Fewer bytes for a rare
phrase is the next step; more machines for the store would not help, since an object is on one.

## 11. A zone lost in mid-burst (not solved)

With 33 of 100 nodes cut off halfway through a burst, the top-20 p99 was 4.4 s. Silent peers were given up after 0.46 s, and segment searches
took at most 1 s. The wait was for tails: half of the slow ones were rebuilt in 0.6 s, but four nodes took up to 3.9 s. Three of those I
looked at were receiving 50-80 MB/s, most of it from the store, and at 12 ms of CPU for each MB that left the rebuilding a quarter of a core. I put it
down to the tables that stand-ins fetch after a failure. A segment that still has an owner now gets no stand-in. That change has not been
measured on separate machines.

It can't be enough for 1.5 s: a client waits 1 s on a lost node, and a full tail takes about half a second to rebuild on an idle core.

`experiments/zone` has the same wait on one machine, with twelve processes and one zone frozen. The eight that stay share four cores. With
typical traces at 60 MB/s the p99 was 1,276 ms, which is the client's 1 s and one more search. With no repetition the tails are several
times as large, and searches waited up to 1.6 s for a rebuild. Each row is one run of 540 top-20 searches a burst, with no wrong answer.

| top-20 p99, ms, with no repetition | 15 s before | the zone freezes | 10 s after |
|---|---|---|---|
| 5d6e356 | 437 | 1,765 | 1,340 |
| c38cfef, where the holder that searches turn to also seals | 345 | 1,872 | 1,939 |
| the same code again | 10,053 | 4,755 | 2,865 |
| a standby tail on a holder in another zone | 5,660 | 1,555 | 3,434 |
| an eighth as much open text | 435 | 2,136 | 1,522 |
| seals and merges stand aside for a rebuild | 1,344 | 1,347 | 1,329 |

**These runs can't rank the designs.** The load is near all that those cores carry, the machine was shared, and the same code gave 1.9 s and
4.8 s. So none of the last three went in. Two things do show. A standby did not get under 1.5 s, and it indexes every write twice. Less open
text made twice as many segments, and the wait moved to those. Standing aside for a rebuild is cheap and had the best run, so it is the one to
repeat on a quiet machine.

Answering from the newest part of a tail won't do: a batch refers to the text of earlier ones, so a tail is rebuilt oldest first, and a rare
phrase needs all of it. Rebuilding as soon as the writer goes silent would gain little, because in a burst the first search starts it then anyway.

The change to stand-ins is still unmeasured. It acts only on segments of 128 MiB or more that hold two shares of their team, and these runs
stored 1.5 GB for 40 teams in about 90 segments.

## 12. A thousand machines (no result)

One attempt could not get the machines. A second got 920 nodes, 40 stores and 40 load machines, and lost them when their paid time ran out,
before any log or report had been copied back. So it is not known whether that cluster formed. The only observation is that no load machine
had yet seen the five seeds ready when the command that started everything returned, 96 s after it was given.

That hint was worth following on one machine. Section 9's 900 processes had formed in 7 s, but their seeds could use all 32 cores. With the five
seeds sharing one core, 808 of 920 nodes were still not ready after 74 s, and the number had stopped falling. Every newcomer asked all 32 groups for
its extents at once, each question sent five more to find the leader, and one timeout threw away the other 31 answers. Nodes that found no root leader
also polled all five seeds six times a second.

Now the root leader lists eight newcomers a round, a newcomer asks four groups at a time and keeps their answers, and the search for a leader backs off.
The 920 were then ready in 40 s. In the simulation, 140 newcomers give a seed at most 2,149 calls in a second, against 8,209. I chose a fixed pace over
"admit more when the last are ready", because a newcomer can wait for a seal that needs a node that is not yet listed. Whether this is what the thousand
machines met, I don't know.

For the next attempt: a command takes 90-100 s to reach a thousand machines, so put the load's start five minutes after the nodes'. Getting the
machines takes ten minutes of their time, and the run about ten more.

## 13. What one machine can show

With no machines to be had, `fleet` learned to start its own nodes and read their CPU. [earlier-clusters.md](earlier-clusters.md#many-processes-on-one-machine) has the figures.

**920 processes on 8 cores collapsed under 60 MB/s.** They had formed, and idled on 2.5 cores. Once the load began, all 8 were full, nodes
missed each other's half-second deadline, and two of the logs that I counted had 82 and 94 suspects. Each suspect was dialled ten times a second,
and the machine held 600,000 sockets. The profile was mostly the kernel opening and closing them.

A node with a hundredth of a core is not a real case. But the cost was one that grows with the cluster: by the same arithmetic, a node that loses a
zone of 300 peers dials 3,000 times a second. Now a node's probes share 50 dials a second, in turn (`mesh/src/net/turns.rs`). Up to five suspects
see no change, and a call never waits for a turn. The price is that 300 suspects take 6 s to be cleared after a partition heals, unless they are
called. I passed over a semaphore of open probes, because frozen peers would hold its permits and starve the others.

It is not shown to cure the collapse. I tried 200 nodes on two cores with and without it, and both were saturated from the first second. On 29
cores, with the change, the 920 took 100 MB/s and no answer was wrong.

**Oversubscribed nodes fail hard.** A node that is told it has a core, and gets a fifth of one, admits five times too much. Runs of 30 nodes on 6
cores at 120 MB/s held until a burst met a wave of seals, and then acknowledged 20 s late; so did 100 nodes on 16 cores at 400 MB/s. Those two, and
10 nodes that kept up, spent 33.2, 34.5 and 31.4 CPU-ms a MB. The series in the docs runs at a fifth of that rate, so that nothing waits.

**A search's CPU can't be had by subtraction while spans arrive.** The seconds of a burst, less the seconds before it, gave 0.5 ms a search in one
run where the pools alone had counted 3.7. Seals come in waves that are larger than a burst. Now that figure is taken after ingest has stopped,
which leaves tails out of it.

**What the series leaves open.** The busiest node does 7 times the mean of the searches' work among 100, and 1.4 times among 10. A team's
coordinators and searchers multiply only under a crowd or with its bytes, and one machine can supply neither for 100 nodes. So the series can't
tell a design that spreads late from one that doesn't spread. The limit that real machines met, the bytes of a rare phrase, is cut
([pairs.md](pairs.md)); what limits next is unknown.
