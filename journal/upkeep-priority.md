# One priority for upkeep

## The problem

Four controllers decided when seals and merges ran, beside the fair queues that already gave them a fifth of a busy node. One paused seals while a node
searched many sources, one paused merges while writes waited, a credit bounded each, and a call told a node not to pause a seal that someone waited for. A
paused merge kept its memory, so a fifth rule woke it when a seal needed that. They read four signals through other parts' public fields. A pause also
left the CPU idle if the signal was wrong: merges stood aside for up to two minutes whenever a quarter of the writes had waited 15 ms.

## What it is now

Each unit of a job's service counts against upkeep's class at a price, in the queues for the CPU, memory and store reads alike (`engine/src/account.rs`).
The price falls from 32 to 2 with the job's *debt*: the time that it has waited, over 4 s plus three times the CPU that it has had.

| beside busy searches and ingest (`engine/src/fair/tests.rs`) | searches | ingest | upkeep |
|---|---|---|---|
| a seal as a burst begins; a merge of 30 s as it ends | 49% | 49% | 2% |
| a seal that has waited 2 s | 44% | 44% | 11% |
| one that has waited 4 s; any backlog | 40% | 40% | 20% |

Nothing pauses, so a backlog has all the CPU that others leave, on all but one of the pool's threads. That one is kept for searches, since a few of a
merge's steps take 10-60 ms. Uploads have no queue, but a job uploads only what it has computed.

| went | constants |
|---|---|
| the burst detector (`upkeep/burst.rs`) | `ROUND`, `SOURCES`, `CREDIT`, `LINGER` |
| hurrying: its call, the leader's round, and a joining node's | `HURRIED`, `BACKLOG` |
| the deferral of merges (`upkeep/deferral.rs`, `worker/deferring.rs`), with its count of waiting seals | `ROUND`, `STRAINED`, `CREDIT`, `EARNING` |
| their credit (`upkeep/credit.rs`) | |

Two came: `UPKEEP_PRICE` and `UPKEEP_PATIENCE`.

## Weighed and not built

- **Debt from the tails' memory and the number of due merges.** It needs a loop that carries both into the engine. Tails fill and merges pile up only when
  jobs wait, which the engine sees by itself.
- **Threads of the lowest priority for upkeep.** The kernel would interrupt them at once, but on a shared machine they starve, and an unprivileged process
  can't raise their priority again.

## What it costs

A seal that repairs a failure starts at the low share too, so on a saturated node it takes up to 4 s longer. In a lasting overload of ingest alone, merges take up
to a third of the pool, where they used to take none for two minutes. Neither was measured on two-core machines, and the simulation has no pool.

## Jobs that are given up

A job asks for its team's view once a second, and stops if it is not listed. A merge's worker may be silent for a second for each 50 MiB of its inputs, between 5 s and
five minutes: about as long as doing it again would take. A worker that restarted answers without the job, which is then given up at once.
