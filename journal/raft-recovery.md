# Raft on disks that forget

Raft assumes that a member's disk keeps what it promised. Ours may come back intact, rolled back or empty, under the same
address, and an old disk looks as healthy as a current one. With three voters: A and B commit an entry, B is rolled back, A is
cut off, and B and C elect a leader without it. In the random test, starting from any disk that looks whole failed 18 of 40 seeds.

So every start is a recovery (`crates/mesh/src/raft/recovery.rs`), and so is every failed write.

## The rule

1. **Survey.** Ask every node that anyone mentions for its vote, last log id and membership, and whether it is *proven* (past
   recovery), *unproven* (starting from files that look whole) or *lost* (files missing or damaged).
2. **Count**, in each voter set of the best log's membership. The silent voters, plus those that may have forgotten, must be fewer
   than a majority. Those that may have forgotten are the unproven and lost, up to a minority, and never fewer than the lost.
3. **Fence and survey again.** Everyone who answered stops voting for and acknowledging all who didn't, then reports again. Each
   must answer in the same life as before.
4. **Adopt** their fences, the latest vote and the best log, in one atomic write. Then start Raft.

| voters | answers, the starting node first | result |
|---|---|---|
| 3 | all three, at most one lost | start |
| 3 | two | wait |
| 5 | all five, at most two lost | start |
| 5 | four, the other three proven | start |
| 5 | four of which several are unproven or lost, or fewer than four | wait |

Where it waits for good, `Groups::force` appends a membership of the survivors to the best log, 2^20 terms ahead.

## Why it is safe

The aim is that the new life has promised at least what the old one did, wherever that can still matter. An old promise is a
vote or an acknowledgment, and it is in one of three places.

- **In a finished majority.** By step 2 some member of that majority answered and hasn't forgotten. Its vote and log are at least
  as late, and step 4 adopts them. The two rounds in one life show that all reports held at one instant, which is what the bound
  of a minority is about.
- **With a candidate or leader that answered**, or on its way there. That node's report is made from memory, which holds its vote
  and every entry that it has sent, on disk yet or not, so the report covers whatever we replied. If it has restarted, it counts nothing. Its record of our progress stays true, so nothing has to be reset and no election follows.
- **With one that didn't answer.** To finish its majority it needs a node that answered and hasn't forgotten. That node either
  granted before it reported, which is the first case, or is fenced. The fence is checked again after Raft has replied, so no
  grant falls between the two.

A fenced node is asked in which term it is leading or campaigning, and is admitted for later terms only. A follower holds no
tally and loses nothing. Fences live in memory: a holder that restarts inherits them from those it surveys, and if all holders
have restarted, each has since either heard the fenced node and adopted its vote and log, or fenced it anew.

Changes of voters are followed by the same survey: a joint membership must pass the count twice, and a removed node keeps a
pointer to where the group went. A founder's first state is saved with no log file, so it counts as lost. Founding again after
a wipe is then just the oldest possible disk, and only a group in which every founder answers with nothing more starts afresh.

A previous life that still runs elsewhere is fenced off in the same round ([bug 98](bugs/bug-98-two-machines-of-one-name.md)).

This is an argument and a simulation, not a proof.

## What it can't see

A majority of a present or former voter set that forgets together, as a lone voter does by itself. The bucket now shows most such cases
([bug 19](bugs/bug-19-old-disks-believed.md)). Four of five at first went on 10 s after a power cut, which lost spans ([bug 20](bugs/bug-20-four-of-five.md)).

## Options

| option | verdict |
|---|---|
| Trust a disk that looks whole | Built, as a mutation: 18 of 40 random seeds fail. |
| Start when a majority, counting itself, has answered | Built, as a mutation: 18 of 40 fail. |
| A majority of the *others*, recovering ones included | The starting plan. With five voters, two wiped nodes vouch for each other while the third holder is merely slow. Hence the count in step 2. |
| Rejoin as a learner under a new id | Not built. It needs a leader, so it can't end a power cut, and every restart would be two membership changes. |
| Fence by raising everyone's term | Not built. Each restart would depose the leader, and an unheard candidate may already be above any term we pick. |
| Incarnation numbers on every message | Not built. A candidate would have to strike out counted votes, which openraft has no way to do. |

## What it relies on in openraft

A second reading, against the source and documentation of 0.10.2, found no wrong assumption. These are the ones to check again
before an upgrade:

| Recovery does this | and is safe because openraft |
|---|---|
| It may adopt a committed vote that names this very node, with a shorter log than it led with. | demotes its own committed vote as it starts, and adopts votes from replies only as uncommitted. So it never leads twice in one term, and never reuses a log id. |
| It does not store the commit index. | passes a read barrier only once the leader's own blank entry is applied. Nothing reads a copy that doesn't lead. |
| It answers "has won" without an fsync. | saved the same vote as a candidate's first, which flushed all that was queued before it. |
| It hands over an empty snapshot when it has applied that position. | ignores the content of a snapshot at or below its commit index. |
| It ignores `RPCOption`'s limits, which the network is told to enforce. | only needs every call to end, and recommends keepalives for that. Pings and a limit of 10 s do it. |

## Each guard has a test

Each was removed in turn, and the tests run. Four had no failing test at first: the second look at the fence, the second voter set
of a joint membership, the same-life check and the fence's generation. They have one now, in `tests/guards.rs`. Removing any of
these also fails a directed test: recovery itself, the count, the count of lost disks, copying the log, adopting the
vote, the fence, its term floor, its inheritance, the pointer, following it, the founders' check, read-index, the order of read
rounds, the ping before resending, the fsync and its error.

The random test first caught the absence of all recovery in only 2 of 40 seeds, because uniform faults rarely leave an entry with a
bare majority. One fault now does that on purpose. With it, 4,000 seeds of 25 faults each passed: 1,740,015 answered calls were
linearizable, and every group came back with no operator. Run them with
`RAFT_SEEDS=0..4000 cargo test -p tidewrack-mesh --lib raft::tests::random`.

## Time

openraft campaigns after the longest election timeout *plus* a random one, so timeouts of 150-300 ms mean 450-600 ms of silence.
Heartbeats are 100 ms apart. The table is simulated time (messages 1-2 ms, fsync 1-2 ms) from the leader's failure until a client
on another node has both a query and a command answered, over 200 seeds.

| the leader | 3 voters: median, worst | 5 voters: median, worst |
|---|---|---|
| crashes, loses power or is paused | 510 ms, 607 ms | 482 ms, 577 ms |
| can't receive | 607 ms, 707 ms | 576 ms, 677 ms |
| can't send | 509 ms, 603 ms | 477 ms, 956 ms |
| can't receive from its followers | 559 ms, 625 ms | 531 ms, 613 ms |

On one seed each: a restarted member has caught up within 170 ms, whatever its disk, with no election. After a power cut to
all with one disk wiped, three of three or five of five have caught up in 0.5 s.

Two things were wrong at first.

- **Slow disks never elected anyone.** A vote takes two fsyncs in a row, and the next election began before they were done. With
  400-500 ms fsyncs everywhere, five voters had no leader after a minute, and three took up to 9.5 s. Not waiting to store that a
  vote has *won* helped little (8.4 s). A member now neither starts nor supports a pre-vote for four times as long as its last
  vote took to store: at worst 2.5 s for three voters and 2.7 s for five, over 50 seeds. Fast disks never notice.
- **Clients found the new leader and then ignored it**, because a retry sat out its 250 ms before listening for news. That cost about
  120 ms at the median.

A leader that can send but not receive keeps its followers loyal for ever. openraft's `quorum_loss_probe_interval` (not tried) would
silence a leader after any 300 ms stall. Instead, after a failed call a peer gets only pings until one is answered.

## Partial partitions

The history check found three faults after which healthy nodes kept answering 503. The simulation had missed two of them because
it cut directions, which fails calls both ways, while a firewall stops *connections* one way (now `Sim::block_calls`). It did drop
single links, but demanded service only after healing them.

| fault | why service stopped | now |
|---|---|---|
| One link to the leader is cut | Clients only called the leader directly. | If it is suspect, they go one hop through another voter. |
| The leader takes no calls | Its heartbeats and their replies flowed, so nobody campaigned. | Each reply to an append says whether the follower's own calls fail. After 200 ms of that from a majority, it hands over. |
| A node makes no calls | It still answered, so gateways waited while it tried the ledger. | Once most voters are suspect to it, it sends its callers elsewhere. |

None of this bears on safety: a relayed command is one more retry, a relayed query passes the same read barrier, and the handover
is Raft's own. Followers could instead ignore a leader that they can't call (not built), but one bad link would then cost the group a copy.

| seconds until service: median, worst | Raft alone | searches | writes |
|---|---|---|---|
| one link is cut | 0.44, 0.44 | 0.51, 0.57 | 0.46, 0.61 |
| a node takes no calls | 1.04, 1.18 | 0.63, 0.97 | 0.60, 0.84 |
| a node makes no calls | | 0.49, 0.73 | 0.51, 0.65 |

"Raft alone" is simulated, with the fault on the leader of three voters, over 100 seeds (`raft::tests::partial`). The rest is three
real processes of a debug build on the shared machine, with 5, 6 and 11 faults: `tidewrack-harness history --seconds 50 --seed 11`
with `--faults drop-link,block-calls-in`, and with `--faults block-calls-out`.

A follower learns that it can't call the leader only by trying. With one client and idle followers, the handover took 1.63 s, as
each found out in turn. So a node that is asked for a newer leader now calls the present one itself.

Removing any of these four, or the need for a majority of complaints, fails a test. The test for a node that makes no calls at first
passed without its fix: the roster listed the node as down, and a client that kept trying got through after 2.07 s. It now also
requires that the write which meets the fault succeeds.

Heartbeats to the root leader are not relayed, so a node without a link to it is listed as down although it serves.

## Cost

`cargo run --release -p tidewrack-mesh --example raft_bench`: three members and a client, two threads each, on loopback and one
local disk. The 32-core machine was shared (load 10-20), so these are ranges over five runs. CPU is that of all four nodes.

| | per second | p50 | CPU each |
|---|---|---|---|
| queries, 1 caller | 4,300-5,900 | 0.16-0.23 ms | 240-330 µs |
| queries, 256 callers | 200,000-500,000 | 0.5-1.2 ms | 8-16 µs |
| 200 B commands, 1 caller | 1,000-1,900 | 0.5-0.7 ms | about 1 ms |
| 200 B commands, 256 callers | 67,000-117,000 | 2.0-2.7 ms | 31-39 µs |
| 250 KB commands, 2 callers, snapshots of 100 MB | 560-720 | 1.9-2.1 ms (worst 190-280 ms) | 4-6 ms |

A wiped member had 100 MB of state back in 0.5-1.4 s.

Two of the runs left out the empty request with which openraft announces each commit (the commit "Try leaving out the requests that
only announce a commit"). I expected that to halve the cost of a lone command. The difference was within the noise (1,871 and 985 a
second, against 1,648 and 1,401), and followers lagged by a heartbeat, so it was reverted.

Idle, nine groups cost a member 1.5-2.3% of a core with a timer for each group, and 1.1-1.3% with their heartbeats sent together.

## When a voter needs the bucket, in 0.3.0

- **A voter that finds no running majority asks the bucket too.** If that shows later voters or a newer checkpoint, nobody serves from
  the old logs: start the node that has the newer one, or run `accept-loss`, which keeps what was flushed.
- **A single voter waits for the bucket** before it serves, and believes its disk unless that shows its age. Two wait as well. Three with whole copies go on without it after 3 s, and stop if it later shows their age.
- **No voter is added or replaced while the bucket is down,** since the bucket must know of it first.
