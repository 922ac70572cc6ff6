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
| **Replies carry the age of the leader's last round that found no call** | Chosen. [The argument](../ARCHITECTURE.md#the-buckets-records) is short |

News of a round takes up to 4.2 s through a deputy. Keeping the roll call at 6 s would have left a node 1 s to answer, where it had 4. So the call stands for 9 s.
In an outage of the bucket nobody is relieved, and all nodes ask the root voters what they see, as before. Passing on a leader's tries in vain was rejected: another node may reach the bucket.

## Polling

Asking less often in a large cluster was simplest, but a deleted trace must leave the caches within a minute. A deputy that holds the call until it has the answer would be pinged ten times a second by each caller.
So a node leaves its list, and has the answer in its next round.

## Measured

[The docs](../docs/scale.md#a-thousand-processes) have today's figures. On the same machine, one run each; the host was busier during today's runs.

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
That test now tries the other standing connections first, gives no verdict on an overloaded node, and rests. The run that succeeded had twice the cores and no TLS, so **it does not show that this is cured.**

## Wrong guesses

- That the 15 idle handshakes were between nodes. By the code two were, and the rest were to the store.
- That messages were the idle cost. The profile of an idle thousand is wake-ups: `epoll`, the timer wheel and the scheduler.

## What is left

- A group's leader has a connection from each node with clients of its teams, and so has a large team's writer. Only routing clients by team bounds that. A joining node calls the seeds and every leader.
- The thread that watches memory and the disk cache's still wake four or five times a second.
- The thousand's bursts were slower than the hundred's. Most of their calls need a new connection, which may be why.
- A team of full size has not been searched on the thousand.

## Sockets

A seed had 2,153, since every node calls it as it joins, and an idle connection lasted two minutes. A node now keeps 384 connections from peers that have been idle for 5 s, and asks the dialers of others to close them.
Closing them itself could fail a call on its way, and so cost an extent a holder. A shorter life for all would make small clusters shake hands at the start of each burst.

Connections that are in use have no bound, so a thousand that join at once still reach that number for some seconds. **The thousand were not run again as part of this change,** with or without TLS.
