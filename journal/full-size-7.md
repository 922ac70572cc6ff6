# The main job at its full size, in format 7

## The question

[The last run](full-size.md) had a p99 of 2 s, with counts that read 12-23 GB, a door that refused pages, and full nodes. Since then counts go through volumes, each endpoint of the store has its own limit,
weights are cut less readily, and writes send fewer bytes. Is the top 20s' p99 now under 1 s, what does a burst add, and what is in the way of 330 ms? Do narrowed searches keep up, and should ingest run on fewer nodes?
One machine has neither the tunnels nor a hundred nodes' homes, so this takes the full size.
