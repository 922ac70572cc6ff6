# Bug 302: A node whose folder was emptied went on confirming spans

**Found by** a model tester, on real processes.

**How it showed.** Three running nodes had their data folders emptied, one at a time. All stayed ready, and acknowledged 50 more spans. After a kill of all, 0 of 51 were left.

**Cause.** The journal, Raft's logs and the disk's probe append to open files, which works as well without a name. A folder that had vanished was made again without a word.

**Fix** (`mesh/src/disk/custody.rs`). All of those write through `LocalDisk`, which now remembers how it left each file: its device, inode and length, and its last bytes. It looks at the path before and after each change, at the top folder when a name is new, and at every file once a second. The first difference fails that change and all later ones, and the node exits with the cause. Its next start compares the disk with its peers', as for any lost disk.

The last bytes are read only if the time of change has moved. That catches an old copy written over a log in place, which keeps the inode and often the length, while `touch` stops nothing. The cache, `.lock` and an operator's own files at the top may still be removed.

**Turned down.** Standing aside, as with a failing disk. A sick node still votes, and a fault that all nodes share makes none sick.

**What stays.** A file that is not being written is missed up to a second late. Damage inside a file is found by its checksums, when it is read.

**Cost.** Three `stat` calls beside each fsync, and one a second for each file. The data folder needs stable inode numbers.

**Tests.** `faults/test_lost_folders.py` empties, replaces and mounts over a folder, and all of it fails on 0.3.0. `mesh/tests/disk.rs` has six ways to lose a file, and the changes that are no loss.
