# Four shapes of ingest

## The problem

Five changes were predicted to save 19.5 CPU-ms a MB, and a wide team still cost 42-45. They had been timed on small teams, without TLS, and in runs that ended before their merges were due.
One of them, passing a request on unopened, never applied to a large team at all, because `fleet` put about seven traces in each request. A benchmark had to count what real machines pay, for both kinds of sender.

## Agents that send their own traces

| | |
|---|---|
| Give each agent a stream of its own | The first prototype. Each stream is paced by its own bytes, so one span of 20 MB silences an agent for 400 s, and the agents' clocks drift apart. It also needs other traces, to keep them from overlapping, and each answer can be checked against only one agent's part |
| Pace those streams by their spans' times | Not built. It has the same traces as the collectors, but an agent then often has two or three in progress |
| **Keep one stream, and sort its spans into a buffer for each trace** | Chosen (`harness/src/feed/senders.rs`). The spans and their pace are exactly the collectors', so stored bytes can be compared, and answers are checked in full |

A buffer leaves at 250 KB or after 5 s, as an SDK's does. That makes 4.9 requests a MB against the collectors' 2.9, which is a real cost of having no collector.

The oracle takes a request for a range of end times. It is given a range for each span of an agent's request, and the spans that were still in buffers at the end as requests that were sent too late to count.
So with agents it no longer checks that a request is saved whole. The history check does.

## Real links

A node compresses parts only for a peer whose address is not on loopback, which costs a wide team 2.9 CPU-ms a MB and halves its bytes. `tidewrack up` gives nodes such addresses, so no local run had paid for it.
A switch in the product would not exist in release 0.2.0, which is the baseline. But every release takes a *name* for a real link, so `--real-links` starts the nodes itself, as `localhost`.

## Merges

| | |
|---|---|
| Run until top merges come by themselves | A full segment takes some 15 GB of input. That is minutes for one team at 75 MB/s, and half a day for the smallest of 45 |
| Shrink the segments until they do | Not built. It changes what is measured, since text is shared only within a segment |
| **Send for four minutes, then seal and merge as far as the caps allow, and count that** | Chosen. Every byte has been through a last merge, and what is stored is final. Small teams skip a merge in between, so their cost reads a little low |

Messages, bytes and fsyncs are counted in the nodes. Counting from outside would work on 0.2.0 too, but sockets show only packets, and fsyncs need a preloaded library.

## What the first runs showed

[The manual of that time](figures-to-0.4.md#the-four-shapes) has the figures.

- Counted to the end, small teams cost the 31 CPU-ms that arithmetic had given, though a run that stops with its sending shows only 24. A wide team costs 50, not the 45 that was expected: the last merges add 3-5.
- Agents are no cheaper than collectors for small teams, whose requests have one part anyway. For the wide team they save 11, where the prototype, with its larger requests, had saved 9 before the acknowledgment.
- CPU repeated within 2% in two runs. What merges write did not: it moved by up to a tenth, probably with which merges happened to be due before the end.
- **A mistake:** the four shapes ran side by side, to save time, with their twenty nodes and four stores on one disk. All four then had the same acknowledgments' p99, which went from 170 ms to 600 between runs. That timed the disk. Run them in turn for latency.
