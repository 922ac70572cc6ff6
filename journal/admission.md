# Admission: separate budgets, fairness and the door

## The problem

A search spends most of its life waiting for the store and little of it computing, and needs memory throughout. One limit
can't fit all three. Set high enough to hide the store's latency, it lets hundreds of finished reads reach the CPU at
once; set low enough for the CPU, it leaves the cores idle. And whoever sends most gets most.

What others do: Quickwit grants a download slot and estimated memory together, in one queue that knows no tenants, and
only warns on overshoot. Lance bounds fetched bytes and has had several deadlocks from waiting while holding some. Scylla
admits a read only while few need the CPU. Kubernetes gathers all of a request's seats before it starts.

## One shared pool, against separate budgets

`experiments/engine`, binary `pools`, runs the same synthetic searches on three designs: 4 cores, a store that answers
every read in exactly 60 ms, 128 KiB read and 512 KiB decoded for each segment, and 2 ms of CPU on it. One run each, on a
shared machine.

| | one pool | one pool, 100 segments at a time | separate budgets |
|---|---|---|---|
| **600 searches at one instant** (2.6 s of CPU): top 20, p50 | 2,110 ms | 2,347 ms | 837-887 ms |
| p99, retries included | 2,816 ms | 3,850 ms | 2,682-3,040 ms |
| peak memory | 670 MiB | 87 MiB | 217 MiB |
| **one team floods at 10x for 4 s**: a quiet team's cached search (1.1 ms unloaded), p50 | 5,781 ms | 25,627 ms | 1.1 ms |
| its search that reads (63 ms unloaded), p50 | 18,321 ms | 25,710 ms | 63 ms |
| the flood's own answers a second, of 100 possible | 93 | 71 | 89 |
| their p99 | 39 s | 52 s | 2.0 s |
| peak memory | 5,859 MiB | 170 MiB | 143 MiB |

The single limit cures memory, but costs a quarter of the throughput and does nothing for the quiet team. Separate budgets
do not shorten the burst's p99, which is its CPU time, and they refused a quarter of it once.

## The fair queue

Every budget has the same queue: start-time fair queueing over classes, then teams, charged afterwards for what was used.
Within a team the least served request goes first. Pure least-attained service would run fourteen counts side by side and
finish them all at the end, or refuse them all at 2 s. So service is compared in five coarse levels, oldest first within
each, and every fourth turn goes to the team's oldest request.

Memory and slots can't be taken back, so order is not enough. Each budget has headroom that only teams holding little may
use. The rest is granted strictly in order, so that a request of 256 MiB is not starved by small ones.

A slice of CPU can't be taken back either, and is as long as a cached search. So the pool's threads run at a low priority,
and a few express threads at the normal one serve only teams that are behind. The operating system does the interrupting.
Where socket threads share cores that is not enough: see `restraint.md`.

## The door

A search's cost is unknown when it arrives, and may be spent on other nodes. So the door does not estimate cost. It sets
its number of places from the time that admitted requests spent queued inside. Counts have a door of their own: with one
door, a team's backlog of counts is indistinguishable from a backlog of top-20s, which would hardly wait.

What went wrong on the way:

- **Waiters timed out.** Fair order let newcomers pass those already waiting, so at 2x overload 8% of refusals came after
  1.3 s. Now a waiter who has waited as long as was expected is passed no more.
- **Hints of 10 s for a backlog of 2.6 s.** The drain rate was taken as places over stay, but stays had been measured when
  there were more places. The burst's p99 was 10.9 s. Little's law needs the number that were inside at the time.
- **Short searches outvoted long ones.** They go first, so they meet the target in any crowd, and kept the door wide while
  long ones waited 2 s and were refused. With counts of mixed cost, 28% of refusals at 2x came late. Now a miss stops
  growth for a while, and in a lasting overload the queue outside is short. That left 0.4% in the next run, and 1-7% in later ones.

## What the real cluster added

The engine was fair before the product was. Each of these came from `tidewrack-harness overload`, mostly in single runs on a
shared machine.

| flood | other teams' median | cause | fix |
|---|---|---|---|
| cheap searches | 22x | HTTP, planning and calls between nodes were most of the cost, and ran on the runtime in order of arrival | all but the sockets runs on the pool: 1.5x |
| the same | goodput fell from 7,950 to 1,340 a second | 40,000 refusals a second took the cores | a team's refusals go out at 2,000 a second a core at most: 6,170 |
| 10,000 hits | unharmed, but 10 answers a second | coordinators held the memory that their own segment searches waited for | steps have a share of their own, and a hit reserves less: 190 |
| tiny spans, 4 GiB | 4-16x | the ledger searched every recent part for every span, on Raft's thread: 84% of the nodes' CPU | a Bloom filter for each part: 1.3x |
| reads of a 1 GB trace, 4 GiB | 2.1-2.7x | a connection between nodes could move 32 MB in one turn on the runtime | it yields after each chunk, and the pool asks the kernel for long slices, which shorter ones interrupt: 1.2x (not measured apart) |
| 1,000 refused uploads | 15x | their bodies were drained at full speed | draining is paced: 1.1-1.8x |
| costly counts at 30x | goodput 53-68% | queries of up to 1 KiB were parsed before the door | 128 bytes: 95-103% |

Slowing refusals is a real trade. A refusal should take under 10 ms, and goodput should hold at any overload, but a client
that ignores hints can send more than a node can even refuse. Beyond that rate we keep the goodput. I had first planned
to move a flooding team's connections to a second runtime of low priority. That would have punished every team behind the
same proxy, and left sockets to the store registered with the slow runtime, so it was not built.

## Forty teams at fifty times capacity

With three nodes on one core, answers fell to 42-70% of capacity at 50x, admitted searches took up to 5.9 s, and at 2x up to
12% of refusals came late. There were four causes.

- **Waits on other nodes did not count.** Each node allowed a request its own 1.9 s, and the store's patience came on top of
  the wait at the door, so a 503 could also come after 5 s. A request now carries its age and its waits to every node.
- **Fair shares wasted the work.** Among forty busy teams a costly request got a fortieth of the CPU, and was refused after
  most of its work. So in a crowd every other turn goes to the oldest request, once that is 400 ms old. The harness reports
  the CPU that the answers were worth, which tells waste from the cost of refusing.
- **A long queue at the door only makes refusals late** once an overload lasts. After a second of refusals it is cut from
  600 ms to 150.
- **Refusing was too dear.** Through hyper and the router a refusal cost 55 µs, a quarter of the node at 50x. A plain search
  is now refused straight from the socket's bytes, for about 20 µs. Anything unusual still goes through the router.

Moving connections that keep being refused to a second reactor, which looks at them every 4 ms, saved no CPU that could be
measured (`experiments/refusals`).

What is left is arithmetic. At 50x there are 49 refusals for each answer, so 90% needs a request that costs 440 refusals,
or about 10 ms. On a node with one core, sockets took 27% of it at that load, over half of that in the kernel. Holding
refusals back helps only against a client that runs out of connections.

Once refusals are held back they are slow whatever they get, so they now get a third of the CPU that prompt ones may have. Three
alternating runs on a quiet machine, with a core for each node:

| answers, of capacity | 10x, the incident's mix | 50x, the mix | 50x, costly counts |
|---|---|---|---|
| held back at 5,500 a second and core | 47-65% | 45-73% | 62-67% |
| at a third of that (chosen) | 68-85% | 71-81% | 86-89% |

The price is that a client which has been held back stays so until it sends a third as much. A profile at that point is flat, and a
third of it is the kernel switching between the socket thread and the pool.

## A flood that really is ten times capacity

The floods of cheap searches had 3,000 connections, and held-back refusals kept those busy, so they never sent 10x. I took that
for a flaw in the figure only. With 15,000 connections it broke the promise: a node held back 2,048 refusals, and answered the
rest at full speed on the one thread that serves its sockets.

| three nodes sharing three cores | other teams' median |
|---|---|
| 2,048 held back, for up to 1 s | 3.7x, 4.4x and 7.0x on a quiet machine; 16x on a busy one |
| any number held back, for up to 2 s; 2,800 a second and core for one team | 2.6x on the busy one |
| the same, with 2,000 a second (chosen) | 1.6x on the busy one |

The last two are single runs. With a core for each node, the first design gave 1.3-1.5x, but the flood's own answers halved.
The cap was there because a held refusal had a connection's buffers. One that comes straight from the socket has none, so it
now waits as a parked connection and has that bound. The flood again can't send 10x, but now because of the node.

Requests of a million spans had the same effect by another way (2.1-2.8x). Each was read whole, refused for the ledger's backlog
and sent again, at nearly 2 GB/s. Yielding to the other sockets after each 128 KiB did not cure it (2.2x). Keeping a team's large
uploads unread for a while, after one was read in vain, did (1.3x). Only HTTP/1 uploads that state their length are kept.

## A large request is all or nothing

Of six requests of 256 MiB sent at once, one should be saved. On a loaded machine all six were refused once, and with twelve
busy loops on the node's core that happened both times it was tried. Five lose the race for memory, as they should. The sixth is
written four parts at a time through one lane, and any one part that waited out a writer's limit threw away all the others.

Longer limits at the writer would have slowed every refusal of small requests, and only moved the load at which it happens.
Instead the gateway, which knows what would be lost, lets the other parts finish and offers the refused one again alone, for
2 s. The same starved run then passed.
