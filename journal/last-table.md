# The last table of 0.5.0

## The questions

These need real machines, since one machine has neither tunnelled links, nor hosts that starve their guests, nor the cores for a thousand nodes.

1. What is the main job's p99 on the code of release 0.5.0, over five bursts or more? It was [669 ms](limits-at-full-size.md).
2. Do larger bursts, narrowed bursts and faults fare better after the changes that the last run called for?
3. Does the cluster form on about a thousand machines, and does it have the p99 of a hundred there? No build has run on them.
