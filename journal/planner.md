# How many segments to search at once

## The problem

A page is found in waves of segments, newest first. A wave that is too narrow costs another round of reads, and one that is too wide costs
requests. The first planner ([burst.md](burst.md)) had gained a rule for each case that went wrong: a probe, a few large segments, vague
phrases, filters, a weight. Its second wave was sized by a ratio, which by arithmetic sent 3,200 segments of 11 GB at once after a vain first
one. It waited for the slowest directory, and its decisions were mixed with its waiting, so none could be tested at that size.

## The model

`read/waves.rs` is told of each answer, and says what to start. It has no I/O and no clock.

- **A segment costs** about 3 requests' worth when small and 30 when full, by the root of its text. Sparing a wave is worth 500.
- **A segment promises hits.** One that a directory passes has an occurrence, which is in about three spans. The fewer spans the directories rule
  out, the more occurrences it has. What has been searched so far scales that promise down if it was not kept.
- **The next segment is needed** with the chance `missing / (missing + expected)`, counting the expected hits that lie ahead of it in time.
- **A wave ends** where its expected waste, plus 500 times the chance of needing another, is least. So it is about the root of 500 over a
  segment's cost, times the root of the segments that the page should take. A short list of candidates is read to its end.
- **After a failed wave** the next costs from two to eight times all before it, within a budget of about 600 full segments.

A few segments are still searched beside the directory read, and the tails keep their head start. A wave starts as soon as the directories in
front of it have answered.

## Options

Each ran the same searches on three nodes of a busy machine, so requests and rounds count for more than milliseconds. All answers were checked.

    burst --size 5GB --segments 3000 --ingest-rate 0 --lead-in 0 --window 8 --rest 15 --disk-cache 512MiB
    growth --sizes 3GB,30GB --segment-max-spans 8000 --memory-limit 4GiB --each 40 --bursts 1 --rest 5
    burst --real FOLDER --segments 300 --caches 10%stored --bursts 2 --ingest-rate 0 --lead-in 0 --window 8 --rest 5

The figures are means of a top 20: requests, KB, and the share that took over three rounds. The middle column includes a burst with empty caches.

| | 3,000 small segments | 113 of 0.3 GB | real traces |
|---|---|---|---|
| the first planner, twice | 24.5, 621, 4.7%; 24.4, 620, 4.1% | 34.2, 848, 9.8%; 34.3, 852, 10.1% | 6.0, 192, 25%; 7.5, 244, 30% |
| no evidence: a wave costs 150, then four times all before | 25.2, 631, 6.2% | 36.5, 879, 12.5% | 6.9, 223, 28% |
| the model, with a wave worth 1,000 | 25.8, 655, 4.1% | 32.2, 797, 9.5% | 6.9, 216, 28% |
| **worth 500 (kept)** | 23.2, 592, 4.4% | 31.8, 798, 9.9% | 7.5, 231, 26% |
| worth 300 | 22.2, 568, 4.5% | 30.4, 756, 11.4% | 7.1, 236, 33% |
| worth 1,000, with the odds of being needed squared | 23.3, 591, 4.7% | 30.9, 758, 11.6% | 6.7, 207, 24% |
| worth 1,000, with nothing searched beside the directories | 25.2, 632, 5.5% | 29.8, 766, 12.5% | 6.9, 216, 46% |

**At these sizes the planner hardly matters.** The model saves 5-7% of the requests at the same rounds. The real traces were loaded anew for
each run, and two runs of one build differ as much as the options do, but for the last. Their rounds are spent inside segments.

The choice of 500 comes from the unit tests' model of full segments, where an occurrence is in one to seven spans. The table gives the segments
read, and the share of searches that needed a second wave after the directories.

| occurrences in a segment, of 4,900 | 0.01 | 0.1 | 0.5 | 2 | 5 | 30 |
|---|---|---|---|---|---|---|
| worth 1,000 | 14.1, 0% | 13.9, 0% | 13.6, 0% | 7.6, 0% | 3.3, 0% | 1.0, 0% |
| **worth 500** | 9.7, 3% | 9.0, 0% | 8.9, 0% | 5.5, 1% | 2.6, 1% | 1.0, 0% |
| worth 300 | 9.6, 25% | 8.7, 14% | 7.4, 5% | 4.6, 5% | 2.3, 1% | 1.0, 0% |

If all 4,900 pass and none matches, they take 13 rounds, with 587 at once at most.

## What was wrong at first

The first version took all hits of earlier segments to lie ahead of the next. But segments overlap in time, and with an upper time bound
several tie at it. Then 15% of the searches with bounds took over three rounds, where the old planner's flat wave of 32 had none. Now hits are
spread evenly over a segment's times. A few old root spans would stretch those over hours, so they end where the eighth next segment begins.

## What a planner can't mend

From 3 to 30 GB, requests grew 3.0 times for rare phrases, 3.6 for long ones and 3.1 for near misses, where the old planner had 3.6, 3.9 and 3.4.
The aim is two. The other kinds are at 0.8-2.1. A page that never fills must read every candidate: such searches made over nine tenths of the
long phrases' requests, and read 19 segments for 5 matches. A near miss read 9 for none. Only sharper keys help there. Rare phrases also
grow until a team holds a page of them, which at 3 GB two in three did not.
