# After a lost leader or writer

## The problem

When a node died, its groups' searches waited half a second for an election. Only then did they ask for its tails, which another holder takes up to 0.9 s to rebuild.

## The election

A dead process refuses connections, so its followers know within a round trip. But each stood by its leader for 300 ms, and then waited out a random timeout.

| Option | Why not, or why |
|---|---|
| Shorter timeouts | They would also depose leaders that are only busy |
| Campaign without the pre-vote | The other followers still refuse their votes, and one bad link would depose a healthy leader |
| **Each follower that is refused stops standing by the leader** | It still takes a majority. A follower that is asked for a pre-vote tries the leader itself |

openraft has no call for that. But a hand-over that names the leader as its own successor ends the lease of that term and does nothing else (`mesh/src/raft/succession.rs`). No read rests on a lease, so safety is untouched.
A follower looks at each of its beats, which adds no timer and up to 100 ms.

This is the time until a client's query and command are both answered, in the simulation of `service_resumes_within_a_second_of_any_failure_of_the_leader`. Each cell is the median and the worst of eight seeds, in ms.

| The leader | Before | Now |
|---|---|---|
| crashes, of three voters | 527, 561 | 101, 128 |
| crashes, of five | 503, 568 | 94, 122 |
| is paused, of three | 526, 559 | 526, 559 |

## The tails

### Where the time went

`experiments/failures/bursts.py` gives six nodes of two cores in three zones 90 MB/s, and a fault one second into each burst of 600. No client calls a victim. These are the means of the slowest 3% of top 20s on `6c6ebde`, in one run.

| ms | p99 | waiting for tails | of all waits: for CPU | until the node was doubted |
|---|---|---|---|---|
| no fault | 175 | 0 | 6 | 0 |
| a node frozen, twice | 632; 746 | 557; 700 | 443; 582 | 138; 114 |
| killed | 828 | 749 | 701 | 12 |
| a zone frozen | 1,105 | 1,043 | 885 | 144 |
| SIGTERM | 282 | 0 | 10 | 15 |

So it was the rebuild, and hardly the noticing or the election. A full tail has 40 MB of text, and takes 350 ms of one fast core. On thirty separate machines a kill cost 1,620 ms, 1.2 s of it for that.
The profile is flat: the sketch, copying, zstd, the dictionary and the tokenizer each take about a tenth.

### Options

| | While nothing fails | After a failure |
|---|---|---|
| Begin the rebuild at the first doubt | False alarms | No better than a kill was, where there is no doubt: 828 ms |
| Split it among the holders | Nothing | See below: at best 0.6 of the time, for 2.3 times the CPU. With a zone lost, CPU is what is short |
| Scan the journal's text without indexing it | Nothing | By reasoning: each search scans 40 MB, and a rare phrase of common words has no literal to scan for. It would also need a second matcher for escapes and folding, and its places would fit no other holder's tail |
| Smaller extents, or more lanes | Conversations are stored again, or there are more seals and tails | In proportion |
| Standbys for all | By arithmetic a tenth more CPU for ingest, and twice the tails' memory | Next to no rebuild |
| **Standbys for teams that are searched hard** | The same, but only during a burst and for a minute after it, and as upkeep | Next to none, once the burst is as old as one rebuild |

The split was measured on the index alone (`experiments/failures/split.rs`), and not built into the cluster, since its floor already lost. A record refers to the text of earlier ones, so every holder unpacks all of them, which takes 51 ms.
Each figure is the least of three, on one tail.

| ms | the slowest holder | all together |
|---|---|---|
| whole | 347 | 347 |
| in two, by trace; by batch | 374; 279 | 425; 543 |
| in four, by trace; by batch | 245; 215 | 577; 798 |

By trace the parts were very uneven. By batch they overlap, since a span repeats its conversation. And only two of four holders are sure to have the last batches.

### What was built

The writer counts first waves, and marks the records that it sends to its first successor, so a standby costs no message (`tails/standby.rs`). It is an ordinary rebuilt tail, so invariant 3 holds as before.
Successors, and second coordinators, are now taken from another zone first. A node that answers no ping is hedged even by a caller that is short of CPU, which used to wait until the call failed.
And a writer is hedged by the clock too, after 100 ms: on separate machines a frozen node was often doubted only after 350-540 ms.

`40511878` against the same with all this, in turn on an otherwise idle machine, without LTO. The parts were not measured apart. Of each run's 2,550 searches 766 were checked; none was wrong, and none failed.

| top-20 p99, ms, in each of three runs | before | after | goal |
|---|---|---|---|
| killed, in the first burst, so with no standby ahead of it | 402, 647, 385 | 237, 239, **2,070** | 450 |
| frozen | 638, 725, 469 | 412, **455**, 344 | 450 |
| a zone frozen | 679, 1,298, 657 | 355, 369, 500 | 1,000 |
| killed, in the fourth burst | 361, 428, 466 | 309, 270, 305 | 450 |

| beside it, on [slow cores](slow-cores.md) with no fault | before | after |
|---|---|---|
| bursts of 720, the worst of four | 245, 266, 243 | 319, 239, 1,179 |
| a burst of 1,440 | 823, 1,701, 349 | 3,015, 305, 1,419 |
| CPU-ms a MB | 22.8, 26.1, 22.1 | 26.5, 23.9, 30.0 |

In the third run after, both clusters stalled, the slow one with acknowledgments of 2 s before its first search. I take that for the machine's host, but did not show it.
**What standbys cost a cluster near its limit is not settled:** the runs differ by more than the builds do, and the medians are worse.

What is left after a freeze is 100-140 ms until the node is quiet, and then the rounds of a cold searcher.

### Writes

With clients on live nodes, acknowledgments' p99 in the 10 s of a freeze was 131-500 ms before and after, and 450-1,050 with a zone. Ingest kept its rate, but in the disturbed run. The 1-6 s of earlier runs included clients' own waits for a frozen gateway.
A part still waits until its call fails: moving it at the first doubt would store its conversations again on every false alarm.

### A wrong guess

That a standby "would cost every burst what a failure costs only a few", and that the split was the one to try. I had taken the split to divide the time by the number of holders, and had not thought of building standbys as upkeep.

## A lost zone

With standbys, a frozen zone still cost thirty machines [2,655 ms](scheduler-on-machines.md#again-with-standby-tails-and-narrower-teams), 1.6 s of it for CPU in tails. The goal is 1,000.
**The causes below come from the code and from arithmetic. Neither the gain nor the cost of their cures was measured on one machine.**

| Cause | Cure |
|---|---|
| A standby took about ten searches in 3 s. A burst gives its k-th team 140/k, so only 14 of 40 teams had one. The rest make a quarter of the searches, and still send 1.5-4 MB/s each | Two searches within 3 s earn it |
| Each round of a standby was paid for as a hedge, which twenty requests earn. So standbys could stop between bursts, and stop second copies of reads too, which end once half of that allowance is spent | A round is not paid for. It is upkeep |
| They also stopped while searches' mean wait was over 10 ms, and only further searches lower that mean | They go by the last second's pace |

The price is that a team with steady searches now keeps standbys, which added about 13% to the CPU for its ingest.

**The floor without standbys.** A full tail takes one of those cores 1.2 s, and one core must do it all, so it alone misses the goal. If a quarter of unsealed bytes is distinct text, the lost writers of searched teams held about 480 MB.
That is 14 CPU-seconds on 22 free cores: 0.65 s if it could be split perfectly, and the split above takes 2.3 times the CPU. So only a tail that exists before the failure can meet the goal.
A zone that fails in the first second of a first burst still misses it. Standbys for all large tails would cover that, at that 13% for good.

`bursts.py --faults none,zone,none,zone --searches 120` gives six nodes the searches that six of the thirty had. On `4701e789`, with cores at full speed, one run had top-20 p99s of 259, 667, 288 and 387 ms.
The slowest of the first freeze spent 439 ms in tails, and a top 20's mean CPU was 9 ms in both freezes, against 2-3 without.

## A rebuild ends with its caller

A rebuild was a task that nothing stopped, on the belief that a tail can't be left halfway through a record. It can: a record is unpacked beside the tail, and indexing goes in steps.
So a hedge of a writer that was only late left a whole rebuild behind, as a search. Now it is dropped with its caller, and the next goes on from there.
With four copies of `work_ends_with_its_caller_on_every_node` on two cores, 1 run of 20 failed before and none of 20 after, which is too few to prove the cause.

It failed again later, for [another cause](bugs/bug-527-work-outlives-its-caller.md).
