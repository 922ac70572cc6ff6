# What an acknowledgment waits for

## The problem

The goal is a p99 of 50 ms at half of the peak load, and 500 ms for a 20 MB span. We had 118-170 ms, and 344-676 ms. At under half
of that load the p99 was still 103 ms, so more CPU would not have cured it. And on real machines a write was about 30 messages and
10 fsyncs, which cost four times the CPU of the index ([scaling.md](scaling.md), section 6).

With `TIDEWRACK_LOG=tidewrack_cluster::write=debug` a gateway logs each part that takes over 40 ms, with its time in each stage at
the writer. The harness also prints how late it sent its own requests (p99 3-5 ms), since latency counts from when they were due.

## The tail: small parts behind large spans

An extent takes one part at a time, because each record refers to the text of those before it. Tools return up to 20 MB, which holds
a lane for 100-300 ms, and one request in a hundred is enough to set the p99. That fits a p99 that did not fall with the load.

Spans over 1 MiB now have lanes, and so extents, of their own (`write/split.rs`). The price is that a large span shares no text with
its trace's small ones until their segments are merged. The alternative, interleaving parts within an extent, would need records that
refer to text which a holder may not have yet.

Two smaller causes:

- A writer that had no write between a seal and the next late root span read the new segment's fingerprints during that write, which
  takes one or two rounds of the store. Holders now load them when they see the extent sealed. A node that is new to a team still
  reads them on its first write: 3 of 6,465 requests in one run, with the slowest at 155 ms.
- A 20 MB span was cut, compressed for the log and indexed, one after the other. Above 1 MiB the last two now run on separate cores.
  In two alternating pairs of runs the slowest kind of text, Chinese, went from 266 and 301 ms to 234 and 203, and the mean of six
  kinds from 164 to 127 ms.

## The median, and the CPU: fewer messages

**Only a majority gets a record at once** (`write/batcher.rs`, `write/replica.rs`). With five replicas the writer hurries the two
holders that have been quickest. The other two get the record in a later call, within 100 ms ([now 240](traffic-of-writes.md)), or at once if the first two take three
times as long as usual. Each holder has one call under way from each writer, with all that waits for it, so calls get fuller as nodes
get slower. An acknowledgment still needs three fsyncs of five, and all five still get every record. Sending to three only would save
more, but the holder that seals after a failure would then often lack records.

**Followers are not called just to learn what is committed** (`mesh/src/raft/peer.rs`). Those were half of Raft's calls. No command or
query waits for a follower to know, and the next entry or heartbeat tells it.

**A client's zstd is passed on** (`write/wire.rs`). Compressing a part again for the link cost as much as indexing it. When a request
is one part, the writer gets the client's own bytes, and parses and settles them as the gateway did.

**Fewer threads wake.** A part goes to the CPU pool twice at its writer instead of five times, an append and its fsync are one trip to
the disk's thread, and half as many threads serve the sockets, where they had mostly woken each other. Slow peers are pinged a third
as often.

These went in together, and only two were measured apart, with `experiments/ingest/overload.sh steady 140MB` on a busy machine:

| | ingest CPU on the pool | the cores' mean use | p99 |
|---|---|---|---|
| as it is, two runs | 97, 92 s | 80, 76% | 1,400, 650 ms |
| every request compressed again | 104 s | 73% | 106 ms |
| all four holders hurried | 87 s | 73% | 92 ms |

Passing zstd on saves about a tenth of the pool's ingest time. Hurrying only two holders shows no gain here, where a message and an fsync
cost little, and its worth on real machines was not measured alone. The p99 column is probably the machine: earlier runs of the same
write path at this rate used 50-62% of the cores and had a p99 of 22-79 ms. It deserves a repeat on a quiet one.

## What sharing a call broke

Both showed as slow acknowledgments around a frozen node, and neither could lose a span.

- A writer that woke from a pause sent records of extents that its holders had dropped. Each waited a second in the journal for its
  predecessor, and so did every other extent's records in the same call. A record that can't follow is now refused at once.
- Records that queued behind a call to a silent holder waited as long again. They now fail with that call, and an extent that is left
  without a likely majority is retired before its next write.

After those the slowest acknowledgment of a burst with a frozen node was 1,107 ms, of which 1 s is the client's own wait. The replication
changes then passed 3,000 seeds of the simulation (53,593 faults), and a history check of five nodes with 40 faults; later builds passed 1,000
more seeds and 48 more faults.

## A million tiny spans

Saving a trace of them took 59 s, and now takes 1.5 s, with no change to the write path for it. The time was in the ledger, which holds
every unsealed span's identity and refuses a team that is over its allowance. Three changes there bear on it, which I did not time apart: a
crowded team's last small extent is sealed at once, where it had held the floor for a minute; a group that is alone may use all of the
node's memory for ledgers; and each recent part has a Bloom filter.

## What is left

[earlier-runs.md](earlier-runs.md#acknowledgments-in-release-010) has the figures of release 0.1.0. The medians meet both goals, and one run in three
misses each.

- With about 80% of the cores in use the p99 is 43-123 ms. Most slow parts then spend their time outside the writer's stages, on the way
  from the gateway, and they come in bunches. The sockets' thread takes over a third of a node's CPU, with a flat profile.
- Indexing is most of the time of a 20 MB span of Chinese. Acknowledging before it is indexed would only move that wait to the team's
  next searches, so it was not built.
- One team loads more slowly than forty. A wide team's requests are cut into a part for each slot, and each part has its own calls.
  Whether that or the harness's one generating thread is the limit is not known.
