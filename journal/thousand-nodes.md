# A thousand nodes

## The problem

As processes under a light load, 1,000 nodes of 0.2.0 took 15 cores where 100 took 3.4. Each idle node read the bucket three times a second for each URL, which with ten URLs is $28,000 a month by arithmetic. Reading the code for loops over all members, and for timers, gave this list.

| What grew | Now |
|---|---|
| Every node looked for a roll call, at the deed and at each endpoint, and pinged the store | The root group's voters do. Heartbeats' replies relieve the others |
| Two handshakes a second for the test of the links | It uses the standing connection for bulk |
| 256 connections to a TLS store, each renewed after 15 s | Only for ten minutes after a read |
| Choosing four witnesses sorted all members, several times a second. Each change of a home rebuilt every node's placement, and each write copied the whole ranking | Kept for each roster; a write takes what it needs |
| Dozens of timers a second | A node without a vote or work dozes |
| Every node polled most leaders, for sealed extents and replaced objects | Deputies ask for their sections |
| A status report called every node, and a newcomer every voter | Through deputies |
| Each newcomer shifted every section, and so changed most deputies | Deputies are the lowest hashes, and serve their own zone |
| Each change of a member logged all members in every group | An amendment, under 50 bytes in the unit test. It has a digest of the result, and the whole rule follows if that differs |
| Members that had left stayed for ever | The last 32 to 64 that are down are kept |

## The lease

| Option | Verdict |
|---|---|
| No lease for other nodes, since every answer passes a leader | A group's leader need not be a root voter, and `accept-loss` must still find every node |
| All nodes look, but rarely | A roll call would stand for minutes |
| A node looks only when it hears no leader | Wrong: `accept-loss` excuses the nodes that it reaches. One that it can't reach may still hear the excused leader |
| **Replies carry the age of the leader's last round that found no call** | Chosen. [The argument](../docs/internals/safety.md#the-buckets-records) is short |

News of a round takes up to 4.2 s through a deputy. Keeping the roll call at 6 s would have left a node 1 s to answer, where it had 4. So the call stands for 9 s.
In an outage of the bucket nobody is relieved, and all nodes ask the root voters what they see, as before. Passing on a leader's tries in vain was rejected: another node may reach the bucket.

## Polling

Asking less often in a large cluster was simplest, but a deleted trace must leave the caches within a minute. A deputy that holds the call until it has the answer would be pinged ten times a second by each caller.
So a node leaves its list, and has the answer in its next round.

## Measured

[The manual of that time](figures-to-0.4.md#a-thousand-processes) had later figures. These are from before the work on handshakes, without TLS. On the same machine, one run each; the host was busier during today's runs.

| 100 nodes | 0.2.0 | now |
|---|---|---|
| idle: cores; reads a second | 1.09; 338 | 0.82; 54 |
| at 45 MB/s: cores | 3.84 | 3.01 |

The thousand take 1.97 times the hundred's CPU, so the goal of 2 is met with no margin. A thousand of 0.2.0 were not ready within the harness's two minutes there. **No change was measured by itself.**
The idle figures are from 15 s after the start, while voters were probably still moving: there were 37 dials a second, though none by the median of the thousand.

## What failed

**With TLS, a thousand that started at once never formed a cluster** on 16 cores. Nearly all logged that the seeds were silent, and the store, a process among them, stopped answering. Each node probes a silent peer again and again, with a handshake, and tested its links on the seeds.
Probes now back off with the time since the last call, and newcomers test rarely. The harness also starts 128 at a time. `tidewrack up --nodes 1000` does not, and still failed on 16 busy cores, without TLS.

**With TLS they then collapsed as the load began,** and stayed so. The profile was `connect`, handshakes and the trial of starvation. By the code, a late echo makes a node and its witnesses open about 60 connections a second, which makes more echoes late.
That test now tries the other standing connections first, gives no verdict on an overloaded node, and rests. That was not enough.

## Handshakes

Run again with TLS on 16 cores, the thousand collapsed a second after the load began, and had 344,000 sockets 100 s later. The seeds fell silent first, then the groups' other voters.
The log and the code gave four things that got dearer for being late. The first two would also strike separate machines, when all dial one new leader.

| What fed itself | Now | By itself |
|---|---|---|
| A handshake was given up after 450 ms and begun again, so a crowded node worked on dead ones | Calls fail as before, but the handshake goes on for 3 s, and later calls take it over | A peer whose handshakes take 1.5 s was never reached, and now is |
| A call to a leader that took 250 ms, or met a former leader, dialled all of the group's old and new voters | It asks those that are connected, and dials one other at a time | One dial in the unit test, for three |
| Every late echo began a test of the links, with dozens of handshakes | A small echo must pass first | Under two a second in the simulation |
| The trial of starvation takes 15 ms a second, which is 15 cores for a thousand | Its pause doubles while it fails, up to 8 s | Not measured |

Counting the listener's greeting as a sign of life was rejected: a node that has withdrawn, or that drops large packets, sends that too.

**On 16 cores the thousand still collapse,** with all four changes. Other work ran on the machine's other 16. One run each:

| Load | Outcome |
|---|---|
| 900 teams at 45 MB/s | It collapsed as the load began, and had 180,000 sockets when it was stopped 21 s later |
| The rig's largest team, with caches of 70 MB and 15 MB/s | Saturated for a minute while half had joined, and recovered. By the first search they had read 54 GB, for 9 GB of cache in the team's home. It collapsed in the first burst |

There a thousand idle nodes take 3.1-3.8 cores, and 250 nodes under a quarter of the load took 3.1. So by arithmetic the load alone needs about 12 of the 16, before its first handshakes.
Once 1,300 threads are runnable, the kernel gives the store and each leader about 1% of a core. By the code, leases then lapse, every node stops dozing and asks the root voters, and that keeps the machine full.
No profile of a collapse was obtained, so that last step is an inference.

**On 32 cores, the light load needs none of the four.** Both builds ran it once with TLS, and neither collapsed. The host withheld 483 CPU-seconds during the newer one's run and that of its hundred, and under 10 during the older one's.

| 1,000 nodes | `4701e789` | `013c79de` |
|---|---|---|
| Cores: idle; under load | 2.0; 4.6 | 3.8; 6.2 |
| Top-20 p99 of two bursts, ms | 263, 237 | 210, 201 |
| With a zone frozen; after its return | 425; 229 | 671; 247 |
| Sockets with peers at the end: all; the most of a node | 137,000; 2,514 | 87,000; 1,208 |

The older also lacks the bound on [idle connections](#sockets), so the fewer sockets are not these changes' alone. Dialling one lead at a time waits about 200 ms for each that is frozen, which may be the 671.
With the rig's largest team the newer collapsed there too: ingest had failed after 275 s, at 22 cores on average. That run's logs were not kept.

## Wrong guesses

- That the 15 idle handshakes were between nodes. By the code two were, and the rest were to the store.
- That ending the repeated handshakes would end the collapse on 16 cores.
- That messages were the idle cost. The profile of an idle thousand is wake-ups: `epoll`, the timer wheel and the scheduler.

## What is left

- A group's leader has a connection from each node with clients of its teams, and so has a large team's writer. Only routing clients by team bounds that. A joining node calls the seeds and every leader.
- The thread that watches memory and the disk cache's still wake four or five times a second.
- With a zone frozen, the thousand's burst is slower than the hundred's. Two dials at once have not been tried.
- The collapse with a team of full size. Next to try are cores of their own for the store and the voters, which would tell one machine's limit from the design's.

## Sockets

A seed had 2,153, since every node calls it as it joins, and an idle connection lasted two minutes. A node now keeps 384 connections from peers that have been idle for 5 s, and asks the dialers of others to close them.
Closing them itself could fail a call on its way, and so cost an extent a holder. A shorter life for all would make small clusters shake hands at the start of each burst.

Connections that are in use have no bound of their own, but follow the rate of work and not the number of nodes. While a thousand joined with TLS, 128 at a time, the busiest seed's open files stopped growing at half of them:

| Nodes started | 128 | 270 | 416 | 607 | 772 | 910 | 1,000 | while 900 teams are made | 20 s later |
|---|---|---|---|---|---|---|---|---|---|
| The most open files of a node | 150 | 621 | 928 | 1,048 | 1,030 | 1,007 | 890 | 1,249 | 523 |

In a collapse every node calls the voters, and one had 2,019.
