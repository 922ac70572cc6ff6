# Bug 14: one start under another address erased the ledger

**Found by** two model testers, on real processes: one changed `--host` or `--peer-port`, the other swapped six nodes' volumes.

**How it showed.** Within 4 s every Raft file was deleted. Under the right addresses the cluster never came back, and `accept-loss` then lost all
unsealed spans, though no disk had failed.

**Cause.** A folder did not record its node. A member whose own log did not name it took that for a committed removal, and deleted its copy.

**Fix.**
- A folder has a file `address`, and any other node refuses to start on it before it writes anything (`node/folder.rs`).
- The file is written once the node is on the roster and every group has answered it. So a mistyped first start on an empty folder leaves no mark.
- A folder without the file, such as one of an earlier release, is safe for another reason: a member deletes its copy only while it sees the group's
  leader at work without it (`Survey::removal`). That holds for every folder, so there is one rule and no flag.

**Wrong guess.** "Never on the node's own report" is not enough. With swapped folders, the other nodes' reports leave this address out as well.

**Cost.** A folder can't be moved or cloned to another address any more. A removed voter keeps its files while its group has no leader. A folder without
the file that is started under a new address, beside a working cluster, still joins as a new node; that is one lost disk.

**Tests.** `losses::folders::another_nodes_folder_is_refused_and_left_as_it_was` and `folders_that_name_no_node_outlast_a_start_under_other_addresses`,
in the simulation. Both failed before the fix.
