# Structure: from one `Core` to parts that are handed what they use

In release 0.1.0 one type, `Core`, held all of a node's state, and 31 files of `cluster` added methods to it. By the time of this change it
was 33, and 24 files lay loose at the top of `src`. Any function could reach any state, so a file's imports said nothing of what it
depended on, and the folders formed one circle. [ARCHITECTURE.md](../ARCHITECTURE.md#the-parts-of-a-node) has the layout that replaced it.

## Options

Only the last was built. The others were judged by reading, so they have no numbers.

| Option | Why not, or why |
|---|---|
| Keep `Core`, and give each folder a trait for what it needs of it | Imports would go one way on paper, while every call still went through one object. A trait would have one implementation |
| A task for each part, with channels between them | Every call becomes a hop and a queue to bound. It also changes the order of events, so nothing could show that behaviour had stayed the same |
| A crate for each part | The compiler would forbid circles. But it makes fourteen small crates, and everything that they share becomes public |
| **A type for each part, holding `Arc`s of the parts below it** | Calls stay plain calls. A constructor lists what its part can touch, and a short test checks the order |

## The circles, and how each was cut

Most uses of `Core` already pointed one way. These did not.

| Circle | Cut |
|---|---|
| A writer starts seals, and an assigned seal retires the writer's extent | Upkeep is two parts. `worker` does jobs and is below `write`. The handler of `Assign` is above both |
| A finished job refreshes the writer's check for resends | That check is `duplicates`, below both |
| Heartbeats carry the writers' load, and writers read the mean | The figures are `members/load.rs`. The loop that acts on them stays in `write` |
| Joining closes extents and hurries seals, and a rest retires open extents | `node` passes both to `Members::start`, as a future and a closure. They are the only calls that go up |
| A view caches its catalog, which was part of `read` | The catalog and the choice of searchers are in `views` |
| The ledger reports pending merges by upkeep's policy | The policy is a pure function of a view, so it is in `ledger` |
| Every call was served with all of `Core` | A `Call` names its `Server`. Appending gets only the node's `Replica` |
| Files of every path added public methods to `Node` | `node/requests.rs` has them all, and hands each to its part |

## Showing that nothing changed

The simulation prints a digest of its messages. For both steps that moved state, the digest over the 24 default seeds was the same
before and after, as were the simulated time and the counts of writes, reads and faults.

One wrong guess: a scenario failed after the first of those steps, and the cause seemed to be that joining had become the last loop to
start. Putting it back changed nothing. The scenario failed on the parent commit too, at the same simulated millisecond.

## What is left

- `Upkeep` is handed eight parts, and `Writing` and `Worker` seven. `Writing` is both gateway and writer, and could be two types.
- The merge policy and placement can be tested without a runtime. The gateway and the leader's rounds still mix decisions with calls.
- `tests/layers.rs` reads paths in the source. It leaves out unit tests, and does not see a part that is reached through another's public field.

## Seams on the write side

`write/gateway.rs` had 694 lines, and was the file that changed most. It keeps a request's entry and its tries. Routing a part, staging, committing and logging the outcome each have a file beside it.

A `View` mixed what commits change with what only swaps change, though writers need just the latter. It now has a `Layout` and a `Fresh`. A flat record keeps the order of the stored fields, which mixes the two.

With both changes, the digests of eight seeds in each of the four random simulations were the same as without.
