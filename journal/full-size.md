# The main job at its full size, after the first mending

## The question

[Release 0.4.0 fails the main job](full-size-0.4.md) through a loop that one machine does not show: load slows nodes, their work moves, and the fetching that follows is more load.
Nor has one machine the tunnels and the stores' links that counts fill. With tables that follow one plan, counts that are done once and pages that go first:
does ingest keep 1.5 GB/s, is every search answered, and is the top 20s' p99 under 1 s? A smaller cluster would have other homes, and fewer segments for each count, so this takes all 100 nodes.
