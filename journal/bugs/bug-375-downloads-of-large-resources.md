# Bug 375: Downloads reserved nothing for resources and scopes

A model tester saw slow downloads of spans with resources of 9 to 60 MB take a node of 1,024 MiB to 1,030.

**Cause.** A hit has its span's size, but not its origin's. The origin was charged only until the chunk was handed over, which is when the wait for the client begins. The hits that were located and not yet fetched had no charge either, and kept their names.

**Fix.** A chunk's reservation covers its origins and their encoded copy (`read/trace.rs`). If they are larger than expected and there is no room, the chunk is dropped, and fetched again once it has had its turn.
So such a chunk also waits on disk for a slow client, as a giant span does. Located hits lose their names, and are charged.

**Cost.** Under a shortage, a chunk with a large resource is fetched twice.

**Test.** `downloads_reserve_memory_for_their_resources_and_take_turns_for_it` in the simulation's `snapshots/streams.rs`.
