# The log and the ledger

## The problem

An acknowledged span must be on a majority of disks and in the very next search, once, on any node. The largest team
writes 200 MB/s, more than one node can take, spans reach 20 MB, and a default OpenTelemetry SDK gives up after about
7 s. So one team needs several writers, and still one order.

## Options

These were weighed on paper; only the last was built.

| Design | For | Against |
|---|---|---|
| Span bodies in one Raft group a team | One replication path | 200 MB/s through one leader. A 20 MB entry takes 210 ms on a 95 MB/s link, which is most of an election timeout |
| Bodies in several groups a team | The same, and it scales | A search needs a consistent cut over the groups, and a request that spans two needs a two-phase commit |
| Write to the object store, then commit | No log at all | A PUT takes 30-100 ms against a goal of 50 ms, and a fresh span costs a store read |
| Extents for bytes, a ledger for order | A snapshot is one number; requests are atomic; Raft entries are small | Two replication paths, and a second round trip before the acknowledgment |

## Decisions inside the design

**Holders keep no opinion.** The first sketch had each holder follow the ledger, to know which of its batches are
committed. Instead the coordinator sends the sequence number of each batch with the question. That is a few KB, it makes
"exactly the batches asked of it" a length check, and a holder that is far behind on the ledger can still answer.

**Tails are a cache.** A 256 MiB request without repetition needs about three times its size as a tail, and none of it
can be sealed before the request commits. With a 1 GiB limit that can't stay in memory. Since any holder must be able to
rebuild a tail from its journal anyway, the writer can too, and a retired tail may be dropped. The same rule covers a store
outage. It also decided against standby tails on the other holders, which would have tripled the CPU of tokenizing: an
extent is capped instead, so that a rebuild is short. `scaling.md` says why that cap went from 16 MB of distinct text to 40.

**An exact resend loses.** By [the API](../docs/api.md#spans) the copy saved last stands when end times are equal. Taken literally, importing
a file twice puts a mark on every sealed copy, and each mark stays in the ledger until its segment is rewritten. Each
identity therefore carries a 128-bit digest, and an identical copy is marked as never having stood. Nobody can tell the
difference, and the mark retires at the next seal. It costs 16 bytes a span in the segment and in the record.
One mark a span was still too much: with a request of a million small spans sent to three nodes at once, the next search
took a node of 1 GiB to 2,521 MiB. So a batch in which nothing stands is now committed as void, with no marks. Leaving it
uncommitted would have been simpler, but a proposal that arrives twice and late could then have made it stand.

**The floor trails sealing by 4 s.** With the floor raised at the swap, every write that had checked a moment earlier would be
refused, and the next would wait for the new segment's fingerprints from the store. With the lag, a writer goes on checking
against the older list of segments while it loads the new fingerprints in the background.

**A staged request pins the floor.** A request that takes 10 s to write would otherwise never commit while the team keeps
sealing: its first part's check is always stale by then. This livelock showed on paper, from the previous decision.

**Large parts stay sorted lists.** The ledger's recent identities are a B-tree, at about 110 bytes each. Inserting a million
at commit would stall the group, so a part of 512 spans or more is kept as the list that it arrived as.

**Jobs are in the ledger.** Deleting objects by age trusts a clock: a paused worker can wake and commit an object that was
collected. Every seal and merge first commits a record, and its objects are named after that record. An object is garbage
when its job is not listed and no swap has listed it, and that stays true forever. The price is one more small commit a job.

**Teams are not in the root group.** A team's group follows from its name, and its keys are in its own view. So a key is checked
by the read barrier or the commit that the request needs anyway, a revocation takes effect at once on every node without a
broadcast, and no request waits for the root group.

**The ledger has a clock of its own.** Cursors must last 10 minutes and retention deletes data, so neither can follow a
leader's wall clock. The leader commits how much time it saw pass, at most 2 s a tick. [retention.md](retention.md) says where
the time of day comes from.

**A seal does not apply a replacement that is itself unsealed.** Otherwise a restore from the bucket could find the old copy
marked as replaced and the new one gone, and a flushed span would vanish. Such marks stay in the ledger, and the repair after
a restore drops those whose newer copy did not survive. The lost-majority override uses the same repair.

## The baseline

Commit `81b655d`, tagged `baseline`, is the first on which the burst ran end to end, and later work is measured against it.
It already has pieces and directories: the format was laid out for them, and building it without would have meant building it
twice. So it is a harder baseline than an index of whole values would be.

Its first figures, on a machine with a load average near 100, with every answer exact: on real traces the top-20 p99 was
207-250 ms; on 2-3 GB of generated ones with over 3,000 segments it was 594-676 ms, and 594-1,263 ms with a count.
