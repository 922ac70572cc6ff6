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
