# A node that is alive but can't work

In release 0.1.0 a node without the bucket failed 34-61% of the counts sent to the *other* nodes, and one whose links dropped large
packets failed 26-32% of their writes and searches. Heartbeats are small and need no bucket, so it stayed ready. Killing it cured both.

## Who notices

| Option | Why not, or why |
|---|---|
| Callers score each peer by its failures | Each of a hundred callers has to fail first, a bucket that is down for all looks like a hundred sick peers, and the node itself can't say why |
| The root leader compares heartbeats | It takes two heartbeats and a commit, and the leader may be the sick one |
| A flag on every reply | The reply of a node with bad links is what gets stuck. For the bucket, sending the work back says the same |
| **The node tests itself, and has a few peers try the same** | It needs no leader, costs the same at any size, and can tell its own fault from everyone's |

The order matters. A peer must pass *after* the node has begun to fail, and the node must fail for three more rounds after that. Then
neither the start nor the end of an outage for all makes a node sick. Peers must also pass in under half the time that the node allows
itself, so nodes that are equally slow don't accuse each other.

Real reads count as passes, so a busy node makes no extra request. An idle one makes one a second, which is the price of saying so in 3 s.

## What it does

**Without the bucket** it must stay a voter and a holder, or expired keys on one of three nodes would leave no failure to spare. It
gives up work that is still waiting after 20 ms, with an answer that sends the caller elsewhere. That includes work that was under way, so
requests that met the fault are answered too. This replaced a rule that tried a second searcher only if the first failed within 1.2 s.

**With bad links** nothing gentle works. One large message blocks its connection for good, and that can be the connection of heartbeats. A
leader can't hand over, because its successor can't get its last entries. Making each of those paths cope would have meant a lane for tiny
messages, a forced resignation and a shorter limit on stuck connections. Instead the node closes its connections and refuses new ones, and
everything that handles a dead node takes over. It does so only on the word of a peer whose own large messages pass, so two nodes always remain.

Its tests use a new connection each time, since the usual ones may be stuck. The first run with `--peer-tls` showed all three nodes stalled
for the whole fault: the default key share makes the first message of TLS larger than a packet, so not even a small test could connect. Probes now offer X25519 alone.

**A slow disk** needed nothing. With fsyncs of 0.8-1.2 s on any one of three simulated nodes, the slowest request through the others took
440-455 ms, as it had before, because Raft and the extents both wait only for the quickest majority.

**A starved CPU** was expected to be like that, and was not. With a node running one tick in 40, the slowest request took 1.05 to 3.8 s, depending on which node it was. So a test
of how late naps end joined the other two, and that became 440-450 ms. Such a node refuses nothing, since its peers may be the next to be busy.

[history-check.md](history-check.md#sick-nodes) has the figures from real processes.

## What `/readyz` says

It needs no key, and S3's errors can quote the bucket's name and the session token. So it gives only the error's code.

## The tests in 0.3.0

Each node tests itself. When a test keeps failing it asks up to four peers to try the same, and is sick only if one of them passes. So a
bucket that fails for all, or a cluster that is overloaded everywhere, makes no node unready. For room on the disk, half of the peers that answer must pass.

| The node can't | Its test | It fails `/readyz` after | Until it passes again |
|---|---|---|---|
| reach the bucket | A read of each endpoint that has answered nothing for a second, or only reads shorter than one that it still owes. It repeats that read, and a peer must pass it eight times of eight | about 2 s | It hands over what it leads, and sends searches, resend checks, seals and merges back to be done elsewhere. It still votes and keeps its logs, so the cluster can lose another node. |
| pass large packets | 16 KiB to one of four peers and back, twice a second; if that fails both before and after a small echo passes, to half of those that answer, on new connections. An overloaded node gives no verdict | 1.5 to 3 s | It closes its connections to other nodes, and counts as down. Its own clients get a 503. |
| write to the bucket | Once a write has been forbidden or has failed twice running, one whose condition can't hold | about 2 s after that | As without the bucket. |
| write to its disk | A small write each second must succeed. Neither it nor a write of spans may take 1.5 s | 3 to 4 s | As without the bucket. |
| find room for its journal | Whether the free space is a sixteenth above the [ledger's reserve](../docs/deployment.md#the-data-folder) | about 2 s | It hands over what it leads, and gets no new searches or writes from others. It still seals. |

Only the root group's voters test the bucket without cause each second. Other nodes do so once a read has gone unanswered, and otherwise try one endpoint every 20 s. A node with no vote and next to no work runs
the other tests an eighth as often.
