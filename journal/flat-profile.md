# What is left of ingest's cost

Ingest [takes 0.70-0.84](write-tick.md#all-together) of release 0.2.0's CPU for a MB. The goal was 0.5, and 0.7 was required. **Both stay missed.** A further profile found no peak, and nothing that was tried gained over 8%.
A [later attempt](ingest-stages.md) went by stages.

All runs here were on a busy virtual machine without cycle counters, at `4701e789`. Builds ran side by side, once unless stated, so a few percent may be noise.

## The profile

| % of the nodes' samples, without link-time optimization | one team, collectors | 45 teams, agents |
|---|---|---|
| zstd's three largest functions | 6.3 | 7.2 |
| the kernel's switch between threads | 4.1 | 5.5 |
| inserting a filter's keys | 3.1 | 2.0 |
| marking the cells of sets | 2.0 | 0.5 |
| a tail's sketch | 1.1 | 1.5 |

Copying was 8% of the first, but in a second run its largest caller had 0.3%. Page faults were under 4% there.

## What was tried

| | before | after | |
|---|---|---|---|
| Fat LTO with one codegen unit, CPU-ms a MB: 45 teams of collectors; of agents; one of collectors | 32.1; 29.8; 57.8 | 29.8; 28.5; 54.6 | Not the default, but the `dist` profile. With eight jobs the binary took 20.5 minutes to build, against 6.7, for the same CPU time |
| Huge pages (`MIMALLOC_ALLOW_THP=2`): 45 teams of collectors; one of agents | 20.8; 36.5 | 20.3; 33.6 | Not kept. Resident memory was not measured, and it has a promised limit |
| Freed memory kept six times as long (`MIMALLOC_ARENA_PURGE_MULT=24`), the same shapes | 20.8; 36.5 | 20.0; 35.1 | Not kept, for the same reason |
| Staged loops (`experiments/indexer/staged.patch`), ns a byte of the index alone | 18.4 | 18.3 | No gain |
| One codegen unit for that index, twice | 15.8, 15.1 | 16.3, 15.8 | No gain |

**The wrong guess** was that the CPU held each load until the addresses of earlier stores were known, because the hottest instructions were loads after such stores. So the loops that count, scatter and filter were rewritten
to load six items before storing any. They wrote the same bytes in the same time. A loop of ten lines would have shown it first: a store took 1.2 ns when its address came from a load, and 1.1 when it did not.

Larger gains need [a merge fewer](indexer.md#not-built), which makes searches dearer.
