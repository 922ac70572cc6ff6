# Checking the upgrade from 0.2.0

## With the real binary

The committed samples of all four releases are small, and `contract/release.rs` and `faults/test_upgrade.py` open them on one node. So `experiments/upgrade/from_release.py` follows the changelog's steps on five nodes of the real 0.2.0.
Two teams get sealed and unsealed spans, replacements and deletions, of which one node misses the last. The new nodes are killed three times as they start, and one again during the first flush.

It ran three times against `4701e789` and twice against `20d7ef64`: three times after a kill of the old nodes, and twice after a stop. Each time 3.7 MB were unsealed. Every span's text, and the counts of some twenty phrases, equalled the model's:
about 8,800 spans after the start, and 9,500 after new writes, resends of old copies and a merge.

## Where the code for earlier formats is

Dependencies go one way between crates, so each has its own place for it.

| Under `crates/` | Has |
|---|---|
| `cluster/src/earlier/` | Format 1's ledger, the search for format 2's log records, and format 4's unfinished recoveries and cursors |
| `index/src/earlier/` | Format 1's records, searches of its sources, and indexing those anew |
| `spans/src/otlp/earlier.rs` | Format 2's log records |
| `format/src/stored.rs` | The fields that formats 3 to 5 added |

In `cluster` the files are still modules of the parts that they belong to, by `#[path]`. One module for all would be both below the ledger, whose commands embed format 4's records, and above the read path.
It would also need the ledger's private fields.

Smaller branches remain in today's readers: `index/src/segment/`, `mesh/src/raft/state.rs`, and `cluster/src/bucket/{deed,loss,restore,voters}.rs`.
