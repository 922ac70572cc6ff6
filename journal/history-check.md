# The history check

## The problem

The simulation runs the cluster's own code against its own idea of disks and networks, and its checker was written beside
that code. A wrong assumption can sit in both. So this check takes its rules from the promises and not from the code, runs
real processes, and sees only HTTP.

## How to judge a million spans

A general linearizability search is exponential in the number of open requests, and clients that abandon requests leave
thousands open. Returning every span in every search would make the record quadratic. Neither was built.

Instead a span's name says which request carried it, and a word in it says which *chapter* of about 300 spans it belongs
to. A search for three chapters returns all that the snapshot has of them. Each hit proves a request saved, and each absence
proves one not saved, unless a deletion or a replacement can explain it. Those facts are compared with times and with each
other in linear time. The record of 159,000 spans and 54,000 requests is 5 MB.

What this gives up: order is checked between pairs of reads, so a cycle that needs three concurrent reads would pass. A count
of a whole team is held between two bounds, which meet only when no request is open.

## Planted bugs

Each was a one-line change, run with three nodes for 170 s (`--seed 1`, every kind of fault) or until the cluster did not recover, on a shared machine.

| Bug | The change | Result |
|---|---|---|
| Acknowledging before the majority | `Core::replicate` waits for one holder | `Recovers` at the 21st fault, `lag-and-wipe`. No holder had some acknowledged batches, so the wiped node never became ready and searches were refused. |
| Skipping the read barrier | A Raft leader answers queries without confirming that it leads | 88 violations in 32 faults: 39 `Majority`, from 28 s on; 42 reads without acknowledged spans; 7 `Deleted`. |
| Swapping twice | The ledger accepts the outputs of a job that it has already given up or finished | 6,764 violations in 33 faults, from 34 s on: 6,748 `Once`, 9 `Exact`, 3 `Whole`, 3 `Fresh`, 1 `LastCopy`. |

**The first version missed the double swap.** In 27 faults it found nothing. The bug needs a node to be cut off inside a
seal, which takes a fraction of a second in every three. Now half of the faults begin 0-200 ms after a flush is sent, and the
same seed finds it within the first half minute.

Ordinary kills and wipes did not expose the early acknowledgment in either of two runs, presumably because on loopback the other copies land
before the ledger commits. `lag-and-wipe` was written for this. It slows a node's connections to 20 kB/s, so that Raft's small
messages pass while spans queue, and then drops the queues with the disk.

With the barrier skipped, the first stale answer came after 168 s in both of two runs. That a cut-off node answers at all
showed after 26 and 28 s. So `Majority` earns its place as a rule of its own.

## Partitions without root

Network namespaces drop real packets, but many containers forbid them. A proxy works anywhere, and can also fail in ways
that dropping packets in one direction can't: with TCP that stops calls both ways, while a firewall rule on a port stops only
the calls of one side. The price is that connecting to a dead or cut-off node seems to succeed; the runs on separate machines
cover that.

On loopback every node calls from one address, so the proxy has to find out who called. Reading `/proc/net/tcp` for each
connection was a mistake: with 39,000 sockets on the machine one read took 1.7 s, the lookups piled up, and the check took 21
cores. It now asks the kernel about the one socket, and only when a partition makes the answer matter.

## What it found

No lost, stale or doubled span. But **partial partitions stopped service for as long as they lasted**:

- A node that could call out, and not be called, went on leading. Its heartbeats and their replies flowed, so nobody held an
  election, and no other node could reach it with a request.
- With one link cut, the node at the far end from a leader was refused, though a third node reached both.
- A node that could be called, and not call out, was still chosen as a writer.

Ten runs on quiet machines (945 faults, 5.3 million spans, no violation) had 29 misses of the goals in 473 single failures, of up
to 10.2 s, and 26 were of these kinds. After the product was changed to serve through partial partitions, 76 such faults gave no
wait over 0.87 s.

It found two more things. With 7 nodes, a search that began just before its node was cut off was refused after up to 6.0 s. The
first version of the report hid that, as it timed only requests sent after the cut. And twice in some 1,800 faults a node took 26-29 s
to become ready, while the others served. In the case whose logs were kept it waited for one seal, whose multipart upload
ended in `NoSuchUpload` after that long. A second read barrier now counts the time already spent, and a lost upload is given up
after 3 s. The refusal was not late again in 693 requests, which supports that fix without proving it.

On a machine shared with other work, at a load of about 100 on 32 cores, the median wait was 0.75 s rather than 0.5 s, and a
plain kill once took 1.7 s. That is why the tests assert no times.

The SDK probe copies a retry policy, so the real Python SDK was run once as well. Four processes with default settings sent
33,066 spans to one node while the other two were frozen in turn for 9 s and one was then killed. All were found.

## The requests that hung after a power cut

On separate machines, some requests got no reply for the client's whole 12 s after a power cut to all, while `kill-all` on one
machine never showed that. A kill makes the kernel reset the connections, and a power cut doesn't. A client whose request has
been received sends nothing more, so it never draws the reset that the restarted machine would answer with. That also explains why
slow disks made it hit a write probe on every node: each was then nearly always waiting for a reply.

The records of that run are gone, so this is shown on a socket that was dropped without a word (`TCP_REPAIR`): a plain client
waited its 12 s, and one with keepalives was reset after 0.9 s. The check's clients now send keepalives. A node that really hangs
still answers them, so nothing is excused. The SDK probe sends none, because SDKs don't.

Looking for a cause in the product found a real one too. A node opened its ports before it had read its disk and the bucket, and
accepted nothing meanwhile. That was a few fsyncs on a slow disk, and unbounded with an empty disk and no bucket. It now refuses.
