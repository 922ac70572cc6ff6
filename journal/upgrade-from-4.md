# Checking the upgrade from 0.2.0

## With the real binary

The committed samples of all four releases are small, and `contract/release.rs` and `faults/test_upgrade.py` open them on one node. So `experiments/upgrade/from_release.py` follows the changelog's steps on five nodes of the real 0.2.0.
Two teams get sealed and unsealed spans, replacements and deletions, of which one node misses the last. The new nodes are killed three times as they start, and one again during the first flush.

It ran three times against `4701e789`: twice after a kill of the old nodes, and once after a stop. Each time 3.7 MB were unsealed. Every span's text, and the counts of some twenty phrases, equalled the model's:
about 8,800 spans after the start, and 9,500 after new writes, resends of old copies and a merge.

## Where the code for earlier formats is

It is not in one folder. Dependencies go one way between crates and between a node's parts, so each reader lies beside the types that it makes.

| Format | Modules of its own, under `crates/` |
|---|---|
| 1 | `cluster/src/ledger/v1/`, `index/src/{v1,outdated,rewrite}.rs` |
| 2: log records | `spans/src/otlp/former.rs`, `cluster/src/read/former.rs` |
| 4: unfinished recoveries and cursors | `cluster/src/ledger/v4/`, `cluster/src/found/v4.rs`, `cluster/src/upkeep/old_cursors.rs` |
| 2 to 4: fields that were added later | `format/src/stored.rs` |

Smaller branches remain in today's readers: `index/src/segment/`, `mesh/src/raft/state.rs`, and `cluster/src/bucket/{deed,loss,restore,voters}.rs`.
