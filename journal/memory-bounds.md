# What the budgets missed

## The problem

Every large buffer holds a permit, and the shares add up to less than the limit. That held for bytes of text. It did not
hold for what grows with the *number* of spans: identities and marks in the ledger, and the tails that searches rebuild.
A request is saved whole, so one of a million spans (88 MB as protobuf) must be in the ledger at once, whatever its share is.

`tidewrack-harness overload --only resends --memory-limit 1GiB` finds this. It sends a million spans to all three nodes at
once: again as they were, then with later end times so that each takes a mark, by one team and by three. The figures are
single runs on a shared machine, and say which way a change went, no more.

## The causes, in the order found

| what grew | size | fix |
|---|---|---|
| Three racing resends of one team were all staged | peak 1,039 MiB | one such request at a time for a team |
| A count pinned every tail that it had rebuilt | 1.1 GB | a rebuild waits for room |
| Each ledger group took such a request, whatever the node's others held | peak 1,753 MiB | the groups share one budget, and the cache gives way to an overdraft |
| Marks were sent once for each source that they might name | 240 MB | sources go in groups, with a bound on the marks of each |
| Merges gathered their marks before they waited for memory | 144 MB | they gather inside their reservation |
| Each seal that ended pinned the tails of all that waited, rebuilt ones too | 330 MB against a share of 124; peak 1,041 MiB | only a tail that is being kept is kept longer |
| A request that the ledger would refuse was parsed first, just when marks took the most | 141 MB | it is refused once its spans are counted |

After the last two the peak was 916 MiB, and 901 in a second run. The allocator keeps freed memory up to 896 MiB ([allocator.md](allocator.md)), so
a peak near that says little about what was in use.

For the last two I suspected the marks' copies, which are the largest thing that has no permit. A sampling allocator, built
for the purpose and not kept, recorded the live heap by call stack at its highest point. Marks were 90-150 MB of it. Tails
were three times their share, from a rule in the write path that had nothing to do with searches.

## Options for the ledger

- **Refuse what is larger than the share.** Simple, but at 1 GiB that is 690,000 spans, and the contract's only limit on a
  request is its size.
- **A fixed share for each group.** This was the first design. It let every group overdraw at once, and it held a team
  that was alone to its group's part. One budget for the node saves tiny spans four times as fast.
- **One budget, with one overdraft at a time** (chosen). Groups hear of each other only with a tick, so several may stage a
  large request at once. The next tick drops those that no longer fit, and their clients retry.
- **Take the overdraft out of the ingest share.** Not built: a flood of tiny spans, or many deleted ids, would then keep every
  request of 256 MiB out for as long as it lasted.

Marks and deleted ids are in shared pages of 256 entries, since the ledger is cloned for each snapshot and view, and a B-tree
was copied whole. Deleted ids can't be forgotten, or a late retry would revive a trace. So they have a bound, and past it a
deletion is refused with a message that names the remedy.

## The soak

The first soak grew from 152 to 173 MiB in 22 minutes. That was the Raft logs: each group's was folded only at 4 MiB, which a
quiet group took an hour to reach. A log that has not been purged for a minute now has a 32nd of that limit.

The next soak seemed to grow too, from 143 to 202 MiB in ten minutes, and then fell to 126. The live heap, without the cache,
stayed near 20 MB throughout. The harness read memory after a rest of 3 s, and the allocator keeps what was freed for 10 s.
It now rests for 12.

That did not make it flat. With floods of tiny spans added, the figure went from 182 MiB after 4 minutes to 232 after 31. In ten
minutes of such a run the sampled heap stayed near 50 MB apart from the cache, and in it only the fingerprints of sealed spans,
which have a bound, were seen to grow. So I suspect fragmentation around the cache's long-lived pages, but have not shown it. Two
things to try: a run of some hours, and cache pages from one arena of their own.
