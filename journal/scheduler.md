# One scheduler

## The problem

On a hundred machines, writes waited up to 29 s after a large burst of searches and kept getting slower, while a third of the CPU was idle. A node of two cores had one
event-loop thread. It carried Raft, the sockets, and most steps of writes and searches, in order of arrival, and no door saw its queue.

One machine shows the same if its cores are slowed. The *slow fleet* is `fleet` on six nodes of two cores, of which real-time threads take 50% (60% on one node). The nodes ingest
90 MB/s, nearly half of it from one team. Four small bursts have 720 searches each, a large one 2,160, and ingest then has 37 s to recover.

I expected to find the loop full. It was, but the metrics of 0.2.0 showed something else first. **With ingest alone, the restraint took the steady largest team for a flood**, and rested it for
0.70 and 0.77 s in each second on two nodes, whose pools then ran for 0.18 cores. The doors counted the rests as queueing, and narrowed from 320 places to 23-38. Twenty seconds after the large burst,
the doors for searches had 13 places each and still refused 15 a second, and the doors for writes refused 240. The nodes used 62-72% of their cores.

## The roofline

What the kernel charges on this virtual machine (`experiments/scheduler/costs.c`, three runs), and how often 0.2.0 pays it (`perf stat` on six nodes with fast cores, summed over the nodes; a
search's are less those of the idle cluster):

| | costs, µs of CPU | for a write of 340 KB | for a search |
|---|---|---|---|
| waking a thread on an idle core | 19-23, and it starts 26-33 later | 33 switches | 13 switches |
| the same on the waker's core | 2.1-2.9 | | |
| reading a thread's CPU clock | 0.64-0.73 | 39 | 57 |
| looking at the sockets | 0.2 | 28 | 14 |
| writes to sockets | not timed | 28 | 22 |
| **scheduling, if every switch woke an idle core** | | **0.7 ms of 11.5** | **0.3 ms of 5.3** |

Tokio's polls were not counted. So scheduling in the kernel is at most 6% of the work, and no design can make a node much cheaper. What one can win is the idle third, and the order. Handing a step to another thread and back costs two wake-ups, 40 µs.
A turn in a queue on the same thread costs two readings of the clock and a lock, about 2 µs.

That also bounds the large burst. A slowed node has one core's worth, and ingest with its merges takes 0.4-0.5 of that (27-34 CPU-ms a MB). The burst is 2,160 searches of 6.2 ms, or 13 CPU-seconds,
and the six nodes have about 3.2 a second to spare. Its last answer therefore comes 4.2 s after its first search, or 1.2 s after its last, if the load is even and nothing is done twice. Neither holds: see below.

## The designs

All three are in `experiments/scheduler/scheduler.patch`, and have the same queue: start-time fair queueing by class, team and request. Every poll of a team's work is a job in it, from reading an HTTP
request to writing its reply, and so is a node's part of another's search or write. The restraint, the bystanders, the overhead, the loop's shares, the toll and the keeping of uploads are deleted.
The simulation has no threads, and polls everything in place as before.

| | loops on two cores | short steps run on | long steps run on |
|---|---|---|---|
| **workers** | 2 | the loops, through one task each that takes the queue's next job and then yields to the sockets and Raft | threads of low priority. There is one turn for each core, shared by both |
| **pool** | 1 | the engine's threads: one of normal priority for teams that are behind, and two of low priority | the same |
| **both** | 1, or 2 | the loop if the team is behind or has no queue, and otherwise the threads of low priority | those threads |

The rest is common to them:

- Ingest gets three turns for each of the searches' (`price`). It had equal shares, but needs half of a slow node.
- A write waits at the door for up to 2.5 s, in its team's order. It used to be refused there, sleep and try again.
- A quick door keeps at least eight places for each core (`least`; it was two), a hint is at most 1 s before its spread (`hint`; it was 4), and an empty door forgets how long requests stayed.
- In a crowd of teams, every other turn of the searches goes to the oldest, once that is 400 ms old (`old`). 0.2.0 has this rule too. The first build lacked it.
- No read is sent twice, and no call hedged, while searches wait over 10 ms for a turn on average.

## The slow fleet

Each run had 16 cores of a machine of 32, with another benchmark on the other half and nothing else. There were three sittings of 20 minutes, each on a fresh machine, and builds alternated only within one.
So 0.2.0 never ran beside the designs, and the designs' builds also have the other changes since 0.2.0.

Figures are p99 in ms. *Acks* are those of the worst 10 s but the first. No search failed and no checked answer was wrong in any of these runs.

| | sitting | small bursts | large | acks before it | acks in it | acks, last 20 s | CPU-ms a MB |
|---|---|---|---|---|---|---|---|
| the goal | | 330 | 2,000 | 150 | 150 | 150 | |
| 0.2.0 | 1 | 3,449 | 22,487 | 27,450 | 8,050 | 8,950 | 30.8 |
| | 1 | 707 | 10,391 | 4,250 | 14,100 | 28,400 | 28.8 |
| | 1 | 546 | 13,320 | 1,250 | 7,050 | 1,300 | 26.8 |
| its scheduling, with two loops | 1 | 502 | 24,064 | 3,350 | 8,800 | 5,800 | 34.0 |
| | 1 | 1,116 | 11,851 | 1,550 | 1,650 | 250 | 31.4 |
| | 1 | 332 | 13,273 | 700 | 4,700 | 143 | 30.2 |
| workers | 2 | 1,700 | 18,658 | 153 | 750 | 450 | 38.0 |
| | 2 | 1,741 | 11,966 | 176 | 750 | 62 | 33.0 |
| pool | 2 | 278 | 7,969 | 121 | 600 | 119 | 32.1 |
| | 2 | 770 | 7,688 | 400 | 250 | 70 | 34.0 |
| | 3 | 241 | 4,697 | 151 | 600 | 94 | 30.8 |
| | 3 | 360 | 11,257 | 300 | 750 | 88 | 35.0 |
| both, two loops | 2 | 551 | 8,327 | 250 | 1,050 | 128 | 37.9 |
| | 2 | 697 | 8,909 | 130 | 179 | 143 | 33.3 |
| **both, one loop** | 2 | 251 | 4,383 | 130 | 450 | 99 | 29.0 |
| | 3 | 245 | 4,821 | 150 | 900 | 73 | 29.0 |
| | 3 | 253 | 5,274 | 120 | 300 | 111 | 27.0 |
| | 3 | 354 | 7,315 | 171 | 300 | 103 | 31.8 |

Writes recover in every run of every design. No design meets the goal for the large burst, or for acknowledgments during it.

Three more runs were on a machine whose other half was busy compiling. There 0.2.0 fell behind with ingest alone, twice (acks of 9,700 and 32,150), and so did two loops (22,050).
A run of *both* there is void: other processes were on its cores, and its nodes got 7-21% of their share.

### What each change gained by itself

One setting differs in each row, and each ran once. Runs of one build differ by a factor of 1.7, so only the bold figures say much.

| | against | small bursts | large | acks before it | in it | last 20 s |
|---|---|---|---|---|---|---|
| equal shares for ingest and searches (`price=1`) | both, two loops | 343 | 10,235 | 250 | **6,750** | 91 |
| the door's old floor and hints (`least=2,hint=4000`) | both, two loops | 1,695 | 7,309 | 450 | 103 | 71 |
| the same | both, one loop | 292 | 3,745 | 136 | 133 | 81 |
| no turns for the oldest (`old=99999`) | both, one loop | 265 | 3,340 | 110 | 168 | 300 |
| the pool at normal priority (`nice=0`) | both, one loop | 308 | 6,947 | 125 | **1,700** | 105 |

The deletion of the restraint, the writes' wait at the door, and the rule against copies and hedges were not measured apart.

### Why the large burst is still slow

Its median is 260-620 ms with *both*, and the slowest 3% spend 94-96% of their time before the try that was answered. That try takes 180-360 ms. So the queue is short, and the rest is waiting for capacity:
in those ten seconds the median node uses 72-93% of its cores, and the fullest 85-100%. About 700-900 searches are sent more than once, with 1,400-3,100 refusals.

In the burst itself the median node's loop runs or waits for 93-96% of the time, and its pool has the other core. So the nodes are full, and the roofline's 13 CPU-seconds were too few: it leaves out second tries,
and was measured on a younger corpus. Each of the largest team's searches also asks all of its writers, the slowest node among them. I did not measure which of these counts for most.
The order of work can't cure any of them. That takes cheaper searches, and placement that spares a slow node.

## A surge, a backlog and a slow node

`tidewrack-harness stability`, on three nodes of two fast cores, in the same sittings. The surge's client has 10,000 connections, and refusals that are held back keep it from sending ten times the best rate.

| | best answers a second | offered | answered, % of the best | ingest kept, % | its p99, ms | writes normal after, s |
|---|---|---|---|---|---|---|
| the goal | | 10x | 90 | 98 | | 5 |
| 0.2.0 | 3,947; 2,589; 2,885 | 4.2x; 10x; 10x | 65; 74; 77 | 102; 102; 101 | 742; 254; 319 | 1; 1; 1 |
| workers | 2,235 | 7.9x | 80 | 102 | 20 | 0 |
| pool | 2,562 | 7.3x | 94 | 102 | 92 | 1 |
| both, two loops | 2,251 | 6.8x | 107 | 102 | 25 | 0 |
| **both, one loop** | 3,032 | 5.6x | 93 | 102 | 35 | 0 |

Searches were normal at once in all. But in every design the slowest answers had waited 1.75-1.9 s, and the slowest 1% of refusals took 2.8-3.8 s, which is more than holding back explains. So some admitted searches are probably not finished.

| | the full rate, MB/s | after a flood: % of that; s until normal | after a freeze of a third |
|---|---|---|---|
| 0.2.0 | 383; 355; 411 | 87, 99, 85; 12, 7, 13 | 75, 72, 72; 6, 11, 13 |
| workers | 343 | 103; 7 | 70; 8 |
| pool | 356 | 105; 7 | 72; 8 |
| both, two loops | 349 | 85; 12 | 72; 8 |
| both, one loop | 409 | 88; 11 | 77; 9 |

The scheduler does nothing for the drain after a freeze. The full rate is measured on a young cluster with equal teams, and the drains later with uneven ones, so 100% may be out of reach.

`slow-node` ran only on 0.2.0, twice, on three nodes. Against the node dead, the p99 of searches and of writes were 0.25 and 2.0, and 0.33 and 2.0 times at 50%; 0.96 and 2.8, and 1.35 and 3.8 at 25%; 0.97 and 0.87, and 2.9 and 57 at 10%.
The searches' figures are mostly of cold caches, which differ from step to step.

## Fairness

The timed tests of `faults/test_fairness.py`, once each on an idle machine. A failure gives the other teams' median against unloaded, in each round; the promise is 2x. In all three failures the nodes share cores.

| a flood of | pool | both, one loop |
|---|---|---|
| searches, at its start and later; searches that reach no door; bad queries; a revoked key | pass | pass |
| nothing, but a steady writer must not be refused | pass | pass |
| small writes | **3.1, 2.9** | **2.9, 3.1** |
| repeated text | **4.4, 3.7** | **4.5, 3.6** |
| MCP listings | **2.0, 2.0, 2.6** | **1.7, 2.1, 2.6** |
| large writes, at its start | fails, as expected | fails, as expected |

**This is the price of deleting the restraint**, and [its entry](restraint.md) foretold it. The two designs fail by the same amounts, so where a team's steps run is not the cause. What they share is the work that has no
account and stays on the loop in order of arrival: the sockets between nodes, appends to journals, and the ledger. And the three nodes' loops wait for each other's cores. I did not measure which counts for more.

With *both*, `the_backlog_of_a_freeze_ends_soon_after_it`, an expected failure of bug 81, passed once. `starved_nodes_do_not_take_each_other_for_dead` failed.

## Wrong guesses

- **That every core needs a loop.** A second loop cost ingest 15-30% more CPU in the same sitting, and made both bursts slower. With one, the other core serves through the pool.
- **That steps in place would be cheapest.** *Workers* hands nothing over, and was the worst. My reading is that the loops never tire of short steps, so long ones starve on threads of low priority while they hold a turn.
- **That the door needed a higher floor and shorter hints.** It narrowed because of the restraint. With that gone the old settings did as well, and gave the two best figures for acknowledgments in the large burst.
- **That the rule for the oldest would bring the large burst's tail in.** The fastest run was without it.
- **That fair turns alone would keep promise 6.** They do for searches and mistakes.

## The choice

**Both, with one loop for every two cores, and ingest at three times the searches' share.** It had the lowest CPU for each MB and the best large bursts, and its small bursts met 330 ms in three runs of four. *Pool* is close, and
simpler in that no team's code runs on the loop. It costs about a tenth more CPU, in the mean. The patch deletes 1,200 lines net, and 52 constants.

The product has that design with the door's old floor and hints, and without the rule for the oldest. Upkeep's price is 3 to 48, where the patch has 2 to 32, so that it still gets a fifth at most.

## Floods without the restraint

The three floods that failed ran on three nodes that share three cores (two for MCP), while settings changed every few seconds. The other half of the machine was compiling. Each figure is other teams' median against
unloaded, over 3 s. The same setting gave figures up to twice apart, so the kernel's counters say more. **The event loops waited for a core nearly as long as they ran.**

| | small writes | their rate | repeated text | its rate | MCP | the loops' wait beside repeated text, cores |
|---|---|---|---|---|---|---|
| the queue alone, three runs | 2.4-4.1x | 4,900-6,100 | 2.3-3.8x | 730-1,220 | 1.9-2.0x | 0.97-1.01 |
| the flood kept off the loop | 3.4x | 4,600 | 4.7x | 910 | 1.6x | 1.02 |
| and on one thread | 3.5x | 3,500 | 4.5x | 770 | 2.1x | 0.96 |
| or paused for 2 ms at each step of another's search | 3.5x | 3,800 | 4.5x | 810 | 1.9x | 1.00 |
| its steps held to 30% of a core | 2.3x | 590 | 4.0x | 410 | 2.8x | 0.65 |
| to 15%, which is much like the restraint | 1.5x | **200** | 1.2x | 175 | 1.9x | 0.15 |
| the pool at nice 19 | 2.0x | 5,500 | 2.7x | 920 | 1.2x | 0.77 |
| in the batch class | 3.9x | 5,200 | 4.8x | 840 | 2.8x | 0.99 |
| in the idle class | 1.9x | 3,000 | 1.8x | 740 | 1.0x | 0.25 |
| **time slices of 100 µs for the loops** | 2.5x | 5,600 | 3.4x | 1,170 | **1.0x** | 0.87 |
| 32 places at the door, two runs | 1.3x; 2.9x | 4,500; 3,100 | 3.9x; 4.4x | 990; 850 | 1.9x; 2.5x | 0.98 |
| **8 places** | **0.9x** | **2,300** | 3.2x | 820 | 1.3x | 0.94 |
| 4 places, in the worse sitting | 2.3x | 760 | 4.8x | 440 | 2.5x | 0.78 |
| **2 places** | 1.0x | 640 | **1.8x** | 380 | 1.2x | 0.46 |

I had expected that keeping the flood off the loop would do it. It was hardly on it: 97% of the slices already ran on the pool. Every way of pausing admitted work did little or cost nearly all of the flood's rate.
Letting fewer writes in gave the same relief as resting at ten times the rate. The idle class works too, and the next section shows why it must not be used.

No fixed number serves. Repeated text needs two places, and a steady writer of 3,000 small requests a second needs dozens. So `flood.rs` finds the number from other teams' searches. It is a controller, and the run that fails without it is the table's first row.
It has 70 lines, where the restraint with its bystanders and overhead had 890.

Three conditions keep it from a steady team. The team must have three quarters of the node's requests, which a burst of searches ends at once, since those stay far longer than writes. Its writes must be queueing. And somebody else must be
searching without the store, and slowly. Floods of searches are not limited: they pass without it, and a burst's largest team, whose searches mostly wait for the store, would look like one.

| the timed tests, in each round | with the limit aimed at 2x | started at 2x and aimed at 1.5x |
|---|---|---|
| small writes | 1.2-1.7x | 1.3x |
| repeated text | 1.1-1.9x | 1.1-1.4x |
| the first second of large writes | 1.6-2.2x | 1.4-1.8x |
| MCP listings, which need only the short time slices | 1.2x | 0.9-1.0x |

The steady writer lost 6% of one round to a stall of the machine, when only 256 of a team's writes could wait. With 768 it has lost none.

### The start of a flood of large writes

Halving from 32 places to two takes four slow searches, which is half of a flood's first second. So the first cut now goes straight to two, if writes take over 1 ms of CPU each. Small writes need dozens of places, and are still halved.
So are all writes while searches are rare, since only quick searches raise a limit that is too low.

| six rounds of that second each | others' median | writes saved |
|---|---|---|
| halving | 1.33-**2.12x** | 467-733 |
| cuts by how slow the search was, and by how much the writes queue | 1.19-**2.12x** | 463-725 |
| every cut to one place | 1.19-1.49x | 380-604 |
| **the first cut to two** | 1.23-1.44x | 445-595 |

The fault test's own two rounds then gave 1.7x and 1.4x. It had also passed before the change, at 2.0x and 1.4x.
In a whole run of CI it then failed, with 1.8, 2.4, 1.4, 1.7 and 2.0x. So that did not cure it. [Bug 418](bugs/bug-418-floods-of-writes.md) has what followed.

## Starved nodes

Beside 30 busy programs on one core, the first build took a peer for dead 6 and 7 times in two runs, and saved 1 write in 20 s where 0.2.0's scheduling saved 72-132. Its loops ran for 1.1 s in place of 4.2.
A thread at nice 10 gets a tenth of a starved loop's share, and every request was now on such threads. One of them also woke the loop while holding the queue's lock, and could lose its core to it. The loop would then wait for the lock, and answer no ping.

Loops are now woken after the lock is let go, and take all short steps once the threads have stalled. The two were not measured apart. In twelve runs of twelve no peer was then taken for dead, and 24 connections saved 94 writes.
Short time slices cost something here: with the kernel's usual ones they saved 182, and with the pool at normal priority too, 286. Each of those is one run.

Those runs left the loop in charge for a second after each 50 ms of stall. It is now the square of the number of such ticks, since a busy loop can itself keep a thread from its core for one.

From 200 connections such nodes still save next to nothing ([bug 88](bugs/bug-88-starved-nodes.md)).

## Is the door what makes a large burst slow?

Its slowest searches spend 95% of their time between refusals, so I expected the hints to be at fault. In simulated time, one team sent 30 ms searches for 3 s to one core, beside forty small teams. Its clients obeyed hints, and sent a search again after a second's silence.

| p99 in ms, at so many times what the core can do | 1.5 | 1.8 | 2.1 | 3 | 4.5 |
|---|---|---|---|---|---|
| the floor: one queue, with no refusal | 1,650 | 2,550 | 3,450 | 6,150 | 10,650 |
| the door | 1,736 | 3,423 | 4,487 | 8,211 | 15,878 |
| hints a quarter as long | 1,781 | 3,322 | 4,417 | 8,089 | 15,830 |
| a gentler narrowing | 1,753 | 3,410 | 4,626 | 8,140 | 15,827 |
| a wait of 1.4 s in place of 0.6, for all of the burst | 1,721 | 2,980 | 4,393 | 8,311 | 15,992 |

The door adds up to a half, since a refused search loses its place in line, and no setting wins much of that back. The rest is the backlog itself. The slow fleet agrees: in a run on a busy machine, 868 of the 877 searches that were refused in the
large burst were the largest team's, and the cluster answered only 50-90 of those a second while its nodes were full. Each made 15 calls. The queue's own code took 1.3% of the nodes' CPU in a profile of a burst.

## Cheap scans at an idle door

An idle node refused 130 of 203 small sums that followed costly ones. The costly ones were only part of the cause: the door took any scan to stay 400 ms until many had left. It now starts its mean afresh whenever it has been empty,
and until one has left it goes by how long the first has stayed.

## A stream that never ended

An HTTP/1.0 stream was once sent whole, and its connection then stayed open. Hyper polls a body twice around a flush, and does not close if the body ends between the two. That needs the body's producer on another thread than
the connection, which one loop never had before. The server now closes such a connection itself.

## A door that swung

At ten times its capacity, three nodes answered 75% of their best rate, and a few refusals in a hundred came after seconds. Each second's metrics showed why: the door went from 125 places to 23 and back to 167, with up to 800 searches outside.
Those who got in after 1.4 s had little of their 2 s left, and up to 225 a second were refused in the middle of their work.

The door's tests had missed it, since all their searches cost the same. With half of them free, and one in eight taking 30 ms, simulated time shows it too. The door learns of a wait only when its search leaves. Quick searches each added half a place, and so had doubled the
places several times before the first slow one could object.

| 10 s at 3,500 a second | useful CPU, s of 20 | refused after waiting | answered after 800 ms |
|---|---|---|---|
| as it was | 16.0 | 2,037 | 872 |
| no growth while a sample of those inside has waited too long | 15.9 | 2,525 | 923 |
| never narrow toward less than half | 18.5 | 1,296 | 1,249 |
| refuse a team's further searches while the oldest outside has waited too long | 15.8 | 1,651 | 782 |
| grow in proportion to how long searches stay | 19.1 | 0 | 644 |
| the last three together | 19.8 | 0 | 86 |
| **the last two** (growing at half the pace that was kept) | 19.7 | 0 | 63 |

I first blamed the estimate of the wait, whose mean covers only 16 searches. A longer mean made it worse.

A second cause made refusals dear. A search that the door had room for waited for its turn before it got there, and meanwhile all after it were promised the same room. They were then refused by the long way.
Such a search now goes to the door at once. That took the long way's share of the refusals, without those that had waited, from 11% to 2%.

## What is left

- **On the slow fleet the product met the bursts' goals in [one run of three](against-0.2.0.md#slow-cores).** An earlier run, before teams had homes, was beside compilers, which took ingest to 39 CPU-ms a MB. Small bursts took 5,758 ms and the large one 16,666. Acknowledgments took 400 before it, 800 in it and 189 at the end. No search failed.
- Spans of 20 MB took other teams to 2.2x, and ten times capacity for 4 s left 72% of the answers ([figures](figures-to-0.4.md#floods)). Some searches wait out their 1.9 s there, so not all admitted work is finished. The rule for the oldest was not tried against that.
- In a profile of a burst the loops did 69% of the work. Waking a thread once the loop's next job has waited a slice might spread it, and was not measured.
- Upkeep in full debt now gets as much as searches, where it got half as much. What that costs a large burst was not measured.
- A coordinator has a door of its own, so on more than six nodes a search can be refused after a call. A client's second try shares nothing with its first.
- Reads from the store, and the MCP library's own tasks, run on the loop with no account.
- An exchange's account is apart from its request's, so the door does not see its waits. A request whose `Authorization` is not in the first bytes read runs with those who have no key.
- An HTTP/2 upload that waits at the door holds some of its connection's window. Large uploads that were read in vain are no longer held back.
- A quiet team's long step has no thread of normal priority, and waits if all of the pool's are in long polls.
- A flood of writes from many teams leaves all searches a quarter of the CPU, where it left half.
