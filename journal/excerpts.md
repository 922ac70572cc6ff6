# Parts without the text that their writer has

## The problem

Nodes sent 0.42 bytes between zones for each byte of input, and the goal is 0.25. At AWS's prices that is $30,000 a month at 1.5 GB/s.

| KB between zones for each MB | At full size | Nine local nodes | The same with `--spare-zones` |
|---|---|---|---|
| Parts | 216 | 212 | **82** |
| Records | 203 | 173 | 162 |
| Commits and queries | 13 | 1 | 1 |
| Raft | 4 | 5 | 5 |
| Others, mostly the echoes that test links | 3 | 10 | 10 |
| All | 439 | 401 | **260** |

The first column is from the early run of format 7. The others are 20 s of two clusters that ran at once, with 50 MB/s from the collectors of 40 teams. Echoes are 16 KiB each way, twice a second on each node, so they weigh more where nodes take less.
Checks for resends send nothing between nodes but the queries for new segments.

Records are two copies of the distinct text, one for each other zone, and can't be fewer. Parts are the whole request, for the two thirds that arrive in another zone than their writer's. Most of that is a conversation's earlier turns.

## The options

| | |
|---|---|
| A writer in each zone | A collector's traces come through all zones, so each writer would index nearly all of each conversation. Records would more than double |
| Leave out all but a conversation's last messages, unasked | No second call, but it must know each SDK's layout |
| Ask for the tail's pieces | The gateway would cut and the writer escape them again. Nothing is known after a new extent is opened |
| **Ask for chunks of the protobuf** | Chosen (`write/excerpt.rs`). It knows nothing of spans or tails, and a digest of the whole guards it |

The gateway cuts a part of 16 KiB to 2 MiB into chunks of about 1 KiB, by their content, and asks the writer which it lacks. A writer keeps each team's chunks for 30-60 s after their last use, in a quarter as much memory as its tails may have.
If one has gone by the time the part arrives, the part goes to the next writer.

## What it gains and costs

| For each MB, in that run | Off | On |
|---|---|---|
| KB between zones, over all 50 s with the start | 422 | 293 |
| Dollars a month for those at 1.5 GB/s | 30,500 | 21,200 |
| KB between nodes | 630 | 489 |
| Messages | 48.8 | 54.8 |
| CPU-ms, in the `quick` profile | 37.2 | 39.2 |
| Acknowledgments' median, ms | 70 | 75 |

All 89 searches of each run were right, and every span was there. **The goal is still missed,** by 10 KB here. With the records of full size it would be about 300.

**It is off by default.** A team with one writer has its requests inflated and compressed again by the gateway, and each large part takes a second call. That is about as much as [the rest of this round](calls-of-a-write.md) saved, and a burst needs that room.
Where traffic between zones is charged for, it saves far more money than its CPU costs. It was not run with agents, with real traces or on separate machines.
