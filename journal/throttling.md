# A store that throttles

## The problem

S3 gives a partition 5,500 reads a second, and a burst needs nine times that. Behind a relay that allowed a seventh, 68 of 100 searches were
unanswered after 30 s, though their reads fitted in 20. Each refused read was retried by itself on a new connection, and all searches were let in,
so they starved together and their clients asked again.

## Method

`engine/tests/engine/throttling.rs` runs real engines without caches on a paused clock, so a search that is asked twice costs all its reads again.
600 searches come in 3 s, from clients that ask again after 1 s. Nobody outside Amazon knows how S3 keeps to its limit, so there are four stores: two
save up 0.1 s of reads and refuse slowly or at once, one saves up 1 s, and one counts by the second.

```sh
THROTTLING_SIZE=100x56 cargo test --workspace --test engine throttling::a_burst -- --nocapture   # also 3x4 and 30x16
```

The time is over what the reads need. The goal is 1.3, with under a fifth refused.

| Nodes; reads a search | A half: time; refused | A ninth | Counted by the second: a half; a ninth |
|---|---|---|---|
| 3; 26 | 0.95-1.08; 3-5% | 1.01-1.11; 7% | **1.38**; 1.15 |
| 30; 99 | 1.04-1.14; 5-7% | 1.03-1.06; 9-10% | 1.19; 1.08 |
| 100; 347 | 1.01-1.24; 7-10% | 1.12-1.18; 13% | 1.30; **1.37** |
| 5; 6 | 0.94-1.21; 3-6% | 1.06-1.10; **23-25%** | **1.40**; 1.08, with 34% refused |

The last row's ninth is 140 reads a second, less than five least windows send. The tests keep only one case of that row.

## Real nodes

Three runs on a quiet machine of 32 cores, with both clusters side by side. Every search was answered exactly.

```sh
tidewrack-harness burst --nodes 3 --size 1GB --segments 300 --memory-cache 4MiB --disk-cache 0 --ingest-rate 5MB --lead-in 2 --rest 6 --throttle 2,9
```

| Nodes | A half: time; refused | A ninth |
|---|---|---|
| 3 | 1.13-1.19; 7-8% | 0.82-0.85; 7% |
| 8 | 1.11, 1.15 and **1.32**; 7-8% | 0.84-0.85; 8-9% |

The time is over what the first burst's reads need, and the third happened to read a fifth less. Over what the store took for it, the ninth is
1.04-1.08. On a machine with twice as many busy threads as cores, an earlier version took 4.3 at a half, where the burst without a limit already
had a median of 2.9 s. Why was not found out. With 200 searches there, this version took 0.97-1.44. Searches are not let in in the order that they
first came, so at a ninth a client with 30 s of patience may give up on one: 6 of 200 did in one run.

## How many reads to send

A rate needs several round trips to be measured, and at 18 times the limit each of them is a fifth of the refusals that are allowed. A window
that loses one for each refusal is right after one. It is a `Budget`, so teams take fair turns in it.

| Step | Slowest run at 3 to 6 nodes; at 30 |
|---|---|
| A fixed gain for each answer; waits for a turn count toward the 1.9 s; a team with nothing waiting is let in | 1.55; never ended |
| The gain follows the node's own queue; waits count as the store's; only a flood lets others in | 1.20; 1.21. At 100 nodes a ninth never ended |
| Searches are let in at a price in reads, in place of a look at the queue now and then | 1.70; 1.32. At 100 nodes 1.47, and 1.27 for a ninth |
| The price falls with the present queue, the window keeps three quarters of its useful reads, and the first price moves faster | 1.40; 1.19. At 100 nodes 1.37 |

Windows of less than two reads, with rests between them, were tried three ways to cure the last row. A node that fell that low held up every
search: 100 nodes at a ninth took 1.31-1.56, or with the store that counts by the second did not end. A cap on the price from the reads that a
node had seen was too noisy there too.

## Which searches to let in

The door already follows queueing, but only from searches that have left, and its least size on 100 nodes holds 1,300 where the store has room for
about ten. So the throttle has its own test before the door. Its hints are short, since the burst ends with its last refused client.

## What it costs

A store that refuses a fifth of reads at random can't be told from one that many nodes overload, and gets small windows. At the usual 0.3% no
window opens. Without a window a read takes one more lock five times.

## Why a burst passed on only some seeds

The simulation's burst took 10.5-12.0 s over ten seeds, against a limit of 11.7. The store was busy throughout, but took 2,050 reads where an open one took 1,740.
A flight could be joined only while it was in the air, so two reads of the same pages that waited for turns were each sent. A read that waits now joins
any flight that is launched with its pages: 9.5-9.9 s over twelve seeds. `reads_that_wait_for_the_same_pages_share_one_request` tests it.

The intake also raised its price for a backlog that was there before it had let anyone in. It now waits until that has gone, which took the store that counts by
the second from 1.38 to 1.26 at a half. The tables above are from before both changes.
