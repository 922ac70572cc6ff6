# Bug 33: The disk cache took the ledger's room, and the cluster stayed dead

**Found by** a model tester, on real processes with default options. An outage of the bucket filled the journals. Five seconds after the bucket was back, reads had
filled the cache with the last free bytes of every disk. No Raft group could write, so no seal could commit and nothing was ever freed.

**Cause.** Only the journal heeded the ledger's reserve. The cache's size was set once at the start, and searches' temporary files had only a fixed limit, eight times
the largest reserve. The reserve too was set at the start, so a node that started on a full disk kept 4 MiB for good.

**Fix.** The disk has one owner (`cluster/src/base/space.rs`), which measures it four times a second and tells each user what to leave free. The cache compares that
with the free space before each batch, and five times a second when idle. It shortens its ring and its file, goes on as a smaller cache, and grows back later. So it also gives way to
the journal and to neighbours. The reserve follows the most room that the node has had, and is never less than the ledger's own files, whose snapshots can outgrow 512 MiB.

A first version kept temporary files wholly above the journal's limit. That would have refused every large count once all journals were full, so searches may borrow a quarter of the reserve.

**Turned down.** A file that holds the reserve until Raft gives it up would protect one write and not the next, and would leave the cache in the journal's way.

**Cost.** Two system calls for each batch of the cache, and one for each write of a journal that is within three reserves of a full disk. A journal that fills the disk
now empties the cache, so late in an outage fewer searches can do without the bucket. A count gets a 503 if no coordinator has room for its file. No format changes.

**Tests.** `it_takes_only_the_space_that_others_leave` and `the_disk_cache_gives_its_space_back_and_takes_it_again` in the engine,
`a_file_stops_short_of_the_room_of_the_journal_and_the_ledger` in `read/spill.rs`, and `a_node_that_is_short_of_space_gives_up_its_cache_and_is_not_ready_until_it_has_room`
on real processes. `an_outage_that_fills_the_journals_stops_only_writes_and_only_while_it_lasts` plays the whole outage in the simulation, which has no disk cache: a small real disk needs root.

## The room on a disk in 0.3.0

A count of very many values also writes up to 2 GiB to a file in the data folder, which has no name and is gone when the search ends.
All of a node's searches together write no more than 4 GiB.
A giant span waits for a slow client in such a file too, encrypted under a key that is only in memory. Those files take at most a quarter of the room that searches could have; beyond that the span waits in memory.

The ledger has a reserve of free space: a tenth of the node's room on the disk, from 4 to 512 MiB, or the size of `ledger` if that is more.

| With less free than | The node |
|---|---|
| twice the reserve | shrinks its cache, to nothing if need be. It grows back later |
| one and a half times | gives searches' files a quarter of the reserve in all, and nothing under half of it. A count that needs more goes to another node, or gets a 503 |
| the reserve | confirms no more spans. Just before that it becomes [sick](../../docs/failures.md#a-sick-node), unless most of its peers are full too |

Logs are written past the page cache, and over zeros, so small records take twice their size in writes.
