# Volumes on the rig

## The problem

[The rig](rig.md) serves five real segments under 40,000 names. With format 7 a team that large also has [volumes](volumes.md): the largest has 84 of 80 GB each, and all together are 38 TB. None can be stored,
and nodes that found none would set out to make them. The rig also wrote its ledger in format 4, which drops a segment's parts. It now writes the format of its real load.

## What is served

| Question | Kept | Not kept |
|---|---|---|
| Whose cells | The originals' real columns. A transposing copies ciphertext, so an alias shares its original's secret and cells | A secret for each alias, as [the design](format-7.md) had it. The store would decrypt and encrypt every cell. Nodes still decrypt and decode each column, since nothing that they keep is named by content |
| Where blocks end | One pass that only adds up lengths, through the nodes' own cutter. It writes the real index, and a read runs the same code from a block's first key | An upper bound for each block, as for directories. It was not needed, since lengths are known without encoding anything |
| Long records | A read makes only the cells that it touches | Whole records. Reads are whole pages, so one would also make its neighbours, which may be 64 sets each |
| Which segments | The oldest fill volumes of the policy's own width, and the rest have single columns. So no job is due at the start | Picking each volume's segments so that all of one width are alike. That needs fewer plans, but leaves more single columns than the policy would |
| The order of columns | The originals in turn. Volumes with the same originals then share a plan | Sorted by original, which would give a node the same cell twenty times in a row |

A test transposes 1 to 64 repeated columns for real, under shrunk thresholds, and compares the index and ranges of every part byte for byte.

The job's 900 teams need 61 plans. With columns of 55 MB those and the directories' took 64 CPU-s without full optimization, and the plans 33 MB. Full columns are 24 times as long.

## Against a real load with real volumes

Nodes of `3e18bbed` loaded 22 GB into 43 segments, and with `--shelving=16,32,32` made a volume of 32 and single columns. The rig had the four newest as needles, and 38 aliases.
Each run made the same 900 searches on three nodes with 85 MB of cache each, without ingest. No answer was wrong. Each row is one run on a machine with a load of over 100, so only the requests are firm.
KB include second copies, which a starved node leaves out.

| means | a count: requests | KB | CPU ms | a top 20: requests | KB | CPU ms |
|---|---|---|---|---|---|---|
| The real load, which seems to have three directories | 34.6 | 1,002 | 14.3 | 22.7 | 954 | 10.0 |
| Aliases of 3 originals, in three directories | 35.3 | 921 | 13.4 | 20.0 | 716 | 7.7 |
| Of 38 different ones | 35.5 | 934 | 12.5 | 20.7 | 716 | 7.5 |
| All 43, in one directory | 34.6 | 1,011 | 13.4 | 15.8 | 643 | 6.8 |
| The same, with their times left as they were | 34.4 | 966 | 15.3 | 17.9 | 721 | 9.3 |

**Counts take as many requests as on real volumes,** with 6-8% fewer bytes and less CPU. Repeating three originals makes no difference against 38.

**Pages are kinder on this rig, by 12% of their requests and a quarter of their bytes and CPU.** That is not from volumes or from repeats. The last two rows differ only in the aliases' times, and by the same 12% and about the same CPU.
The rig spaces segments evenly. A load that has stopped probably leaves several that end together, so that a page of a common phrase took 2.3 rounds where the even ones took 1.4.
In the main job the newest segments are the real ones of its ingest. Whether older ones bunch like that in a live team was not measured, so the spacing stayed [at first](#the-real-loads-gaps).

The store's process took 15 CPU-s for the 900 searches with three originals, and 7 for the real load, with the client in both. That is 0.2 ms more for each read, directories included.
A volume of 64 was not compared, since it takes 30 GB of load.

## The real load's gaps

Aliases now repeat the gaps between the real segments' last starts. Those are nearly even, but for the newest two, which end together: as shares of their mean they are 0.01 and then 0.76-1.43 for 22 segments, and 0, 1.6, 1.1 and 1.3 for four full ones.
A load of 10 GB in 22 segments was compared again, with nodes of `a6216239` and 900 searches. The rows of each group ran at the same time, since a page's waves follow the machine's load. KB leave second copies out.

| means of a top 20 | requests | KB | CPU ms | a count: requests | KB | CPU ms |
|---|---|---|---|---|---|---|
| The real load | 19.9 | 361 | 8.8 | 35.2 | 728 | 14.9 |
| Even aliases, in one directory | 17.8 | 340 | 6.9 | 38.9 | 828 | 14.5 |
| With the real gaps | 20.2 | 403 | 7.4 | 38.1 | 782 | 13.4 |
| The real load, twice more | 20.4, 18.4 | 366, 332 | 6.6, 7.1 | 35.8, 38.3 | 727, 835 | 10.9, 14.2 |
| **With the real gaps, and the rig's usual directories** | 23.4, 22.9 | 413, 418 | 6.1, 7.6 | 37.3, 40.4 | 751, 896 | 11.0, 15.9 |

**So the rig is no longer kinder:** its pages take 15-24% more requests than the real load's, and the same CPU within 8%. The gaps alone add 13% to the requests and 7% to the CPU.
One earlier run with the gaps, at another time than its even one, took 6% fewer requests, so runs at different times can't be compared. This load had no volumes. Figures of the rig from before this change are of the kinder one.

## Real traces

`build --traces` took 3.8 GB of public traces, which make three segments of 1.2 GB. Their columns are 3.4% of the input. With 520 aliases in 32 volumes of 16, nodes of `3e18bbed` got five searches a second.

| means of those answered | a top 20: requests | MB | a count: requests | MB |
|---|---|---|---|---|
| absent, id, common phrase | 3-10 | 0.05-0.2 | 20-49 | 0.3-1.1 |
| boolean, rare phrase | 12, 46 | 0.3, 0.8 | 112, 120 | 3.6, 3.1 |
| **passage** | 361; 80 at the median | 13 | 4,548 | 129 |

No answer was wrong, but **4 of 50 passages got none in 30 s,** on four busy cores. The dearest pages had 2-10 matches, and visited 165-520 segments. A count took nine requests a segment, where the design reckons with two for volumes four times as wide.
Two originals make this lumpy: a passage that passes one in vain passes half of the team.

## The table

The job's table took what a burst added from all CPU, less the rate of one stretch at the start of ingest. But merges grow for minutes after that. It now leaves seals and merges out by their causes, takes the rest's rate from the 5 s before each burst, and prints that rate's noise.

## The history check

Its teams are far too small for slots, so `--shrink` has every thread of a node shrink the index's thresholds. One run of 11 faults had up to 35 segments in volumes, and no violation. No counter shows that it made stacks, but any merge of segments with grams is one.

## Wrong guesses

- **Any small load was to give columns.** Only a merge of 8 million positions writes slots, which is about 450 MB of generated input. A load of 22 GB in segments of 260 MB got no volume.
  And a seal that reaches the cap is never merged, so `--segments` now loads with a quarter of the cap first.
- **The first comparison had the rig's pages two fifths cheaper.** The real load had one segment of giant spans, which the rig had left out for its few rows, and three directories for the rig's one. The table's runs have that segment as a needle, which took an edit of the rig's record.
