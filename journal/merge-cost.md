# What merges store and cost

Two problems. A team with 4,000 traces in progress stored 28% of its input where one with 32 stored 18%, in segments a third of the planned size. And seals and merges
took 13.7 of ingest's 40 CPU-ms a MB, with a floor of 2 and a goal of 5. **Neither goal was met in full: it now stores 19.9% for a goal of 19, and they cost 28% less.**

Figures are from the index alone, on 11 GB of generated input: one thread's CPU on a machine under a load of 50-120, where one build moves by a third within
minutes. Times in one row were taken side by side. The 4,000 traces were dealt to twenty tails, after 6 GB to let them all begin. `crates/index/examples/measure.rs`
makes the same merges from the start of a stream, with the arguments `40 7 0 1380 20`.

## Why it stored more

A trace stays with its writer, and each seal holds its conversation so far. So seals had 24.2% of distinct text, against 18.9%. We had blamed merging across writers. But a
final segment spans three or four seals of each writer, and should have dropped most of that. **It dropped nothing**: the table of written pieces forgot after about 250 MB of
text, and the next copy comes after 800 MB of other writers' seals. The table now follows the size of the merge.

| one final segment, share of the input | 32 traces | 4,000 |
|---|---|---|
| before | 17.6% | 22.4% |
| **repeats found across the merge** | 17.6% | 18.8% |
| with lists for all pairs, which searches gained meanwhile | 18.2% | 19.5% |
| **with an inherited filter**, which is one or two bits sharper | 18.6% | 19.9% |

Segments were small because that merge needs 1.2 GB, and a node with default options on 8 GiB allowed 750 MB. Merges may now borrow up to 1.4 GB from the cache, while the
root has room. The price is that the cache shrinks by that much for the minute of a top merge, though one that inherits peaks at only 0.5 GB.

Segments that wait store more: about 21% for the seals and 25% for interim ones, of which the largest team has about 15 GB. So by arithmetic a team of 50 GB is nearer 21%.

The one run in a cluster was worse: `ingest --teams 1 --size 17GB --agents 4000 --memory-limit 6554MiB`, on three nodes, stored 23.5% in eight segments, with every answer right. Three writers
give each trace fewer turns in a seal, so the cap on the inputs' text is reached at 7-10 GB. The old build was not run at that size. An earlier try of 28 GB made no top merge in seven minutes,
because nodes refused it while interim merges held their memory. It now waits for them (`worker/slots.rs`).

**Merging along one writer first** was weighed by the text that windows of one writer's input keep, and not built:

| MB of one writer's input | 170 (a seal) | 500 (a final segment across twenty) | 1,000 (seven seals) | 1,700 |
|---|---|---|---|---|
| distinct | 24.3% | 20.0% | 19.1% | 18.7% |

It would store about 0.7 points less in the end, and read a fifth less in the top merge. But 60-70 seals would wait in place of about nine, and twenty interim segments would overlap in time,
so a top 20 would visit several times as many. For the same reason a merge can't read its inputs from its own cache. Interim merges do go to the team's writers, and are
cut to seven seals, so that their filters of 62 MB stay with a node that each search asks anyway.

## What it costs

| ns a byte, 32 traces, side by side | seal | interim merge | top merge | all |
|---|---|---|---|---|
| before | 1.53 | 5.42 | 7.29 | 14.2 |
| now, with the cheaper sets that came meanwhile | 2.14 | 4.51 | 3.61 | 10.3 |

| each by itself | before | after | price |
|---|---|---|---|
| **The top merge inherits its inputs' runs** | 9.80 | 5.95 | Interim filters keep two spare bits, and are 40% larger. Runs of a few dropped spans stay as false positives |
| Dropped stretches skipped at once, and the row map fetched ahead | 4.59 | 4.22 | Fetching ahead cost an interim merge 7%, so it is only for large maps |
| Interim segments have no triples | 5.63 | 5.41 | A rare phrase reads 167 KB in place of 121, in the same rounds. They store 2.3 points less |
| More room for an interim merge's keys | 5.41 | 5.23 | It reserves 570 MB in place of 400 |
| Full filters for seals of over 16 MB | 1.53 | 2.14 | A loss here. With triples alone a rare phrase visited 14 segments of a live team, nearly all seals |

**Inheriting** joins the inputs' sorted hashes as they stream by. A column lists long runs only of its own common words, so the output's common words are those of all its inputs. At first ten
inputs shared only 334 of 512, because a seal's footer could not rank words past the 270th. It now has the length of each block's first list, and they share 460.

## What lost

**Interim merges without pairs or sets** (`Keep::gram_bytes` of 0) take half the time, 4.3 s against 8.2 for 1.3 GB. But a live team's top 20s read mostly those segments. These are a
burst's searches replayed on one of them (`examples/replay.rs`), not a burst in a cluster:

| | with | without |
|---|---|---|
| rare phrase: KB; share that needs a third round | 126; 2% | 1,279; 7% |
| boolean: share that needs three to six rounds | 1% | 6% |
| count of a common phrase: CPU ms | 0.2 | 5.4 |

Not built:

- **Inheriting from seals.** They would need five spare bits, and 16 MB each in place of 8. By arithmetic the interim merge saves about what sending them costs.
- **Inheriting pairs**, which would end tokenizing in the top merge (14% of it, and collecting 7%). Inputs rank their words differently, and a pair at a seam changes when a repeat is dropped. It is the next step.
- **Cheaper merges of directories.** Filters of interim segments are no longer merged at all, and the rest was not touched.

## Text that never repeats

It has five times the positions for each byte, and grams and sets were allowed a byte for each position. They now get at most a sixteenth of the input, which typical traces don't reach.

| 400 MB of `--repetition 0`, in one segment | stored | CPU-seconds to merge | rare phrase: KB | boolean: over two rounds |
|---|---|---|---|---|
| before | 100.8% | 15.2 | 188 | 1% |
| a tenth of the input | 93.8% | 12.8 | 386 | 1% |
| **a sixteenth** | 89.8% | 12.3 | 813 | 6% |
| no grams or sets | 82.4% | 8.7 | 2,505 | 19% |

Words drawn independently from a Zipf law over 50,000 random ones went from 131% to 120%. There the filter is 34 points, since nearly every run of four is new, and the text 51. We left the
filter as it is, because it is what keeps a phrase from reading every segment. Such text keeps the coarse filter in its seals: a full one doubled their cost.
