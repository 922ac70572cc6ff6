# Bug 125: A node sealed into a copy of the bucket

Found by a model tester, on real processes.

## How it showed

One node's `--store-url` named a plain copy of the bucket. It stayed ready and sealed there, so the ledger listed segments that the real bucket lacked.

## Cause

A node knew its bucket by records alone, and a copy has them all.

## Fix

After a start a node stores a token with a new name, and asks the root voters and up to four other members to look for it (`members/same_bucket.rs`). Until they have found it,
`Bucket::check` fails, so it seals, checkpoints and deletes nothing, and it reports no damage. If they don't find it, it is sick and refuses spans.

- The node writes and the peers read. The other way round, a continuous sync would carry the token to the copy.
- Nodes that have passed outweigh those that have not. By a plain majority, a rolling restart would move the cluster to the copy halfway, without what was sealed meanwhile.
- Silence proves nothing. Otherwise a node would seal into a replica during an outage of the real bucket.

## Not taken

Comparing URLs: proxies and endpoints differ between nodes of one bucket. Having another node look at each seal's objects: it costs a read for each, and leaves out checkpoints.

## Cost and limits

Each start takes a write, a deletion and up to nine reads for each endpoint. A node that starts while none of those peers can read the bucket seals nothing until one can.
If every node starts on one old copy, or the only node does, none can tell; the segments that it lacks are then reported missing, and a flush fails.

## Tests

`scenarios::restores::copies` in the simulation. Three failed before the fix; the fourth shows that a stopped cluster can still move.

## If all nodes start on an old copy

Tokens can't show that, since all nodes agree. No answer is wrong: a search that needs a later segment gets a 503, and `flush` names what is missing. A leader could see it sooner, since the bucket's newest
checkpoint is older than the one that its ledger knows to be stored. That was not built. A lost checkpoint can look the same, and an operator who has only the old copy would need a way past the refusal.
