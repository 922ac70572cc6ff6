# Bug 370: One table by long values took a node of 1 GiB to 1.9

**Found by** a model tester, on real processes.

**How it showed.** 600 spans had distinct names of 300 KB. A table by name with four measures passed the limit, and got a 400.

**Cause.** A merge loaded a block and a key of every run, in one step that nothing had reserved. With runs of one key, that was twice the temporary file.

**Fix** (`read/spill.rs`). Runs are first added up in passes of 16 MiB, until what is left can be read in 4 MiB. Both are reserved. What one or two giant keys take beyond that is charged, so that it causes no 400.
A pass reuses the room of what it has read (`read/spill/scratch.rs`), so the limit of 2 GiB refuses nothing new. A pass that fails or is dropped leaves the spill unreadable, and never short.

**Cost.** A grouping with over 250 runs, or fewer of long keys, has some of them written again. A merge of over 1 MiB can get a 429 while other searches fill their share.

**Tests.** `scans::a_table_by_long_names_stays_inside_the_memory_limit`, and the unit tests of `spill.rs`. `stretched` in `reservations` looks for other bugs of this kind.
It found counts that were uncharged until their reply was made, and long hits between their step and their gathering. Both are now charged (`read/gathered.rs`).
