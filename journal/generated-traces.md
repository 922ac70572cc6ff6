# Generated traces that don't flatter the index

## The problem

The real traces at hand come to 139 MB, and the benchmarks need 30 GB on one machine and 1.5 GB/s on a cluster.
Repeating them would hand the piece index a gain that no customer gets. A generator can cheat in quieter ways: a small
vocabulary shrinks the dictionary, templates compress too well, and traces sent one after another put all of a trace's
repeats in one segment. It can also be unfair. Words drawn independently make almost every pair unique, which no real
text does, and which would decide the directory's choice between pairs and triples for the wrong reason.

## What the real traces look like

Values were split into their JSON strings, and each distinct string kept once. The last three columns count what is
distinct in the first 300,000 tokens of that text (fewer where the set has fewer).

| | distinct | zstd 3 of that | tokens | words | pairs | triples |
|---|---|---|---|---|---|---|
| agent-prism | 23% | 0.12 | 89k | 3.9k | 16k | 22k |
| aider | 38% | 0.04 | 300k | 4.5k | 27k | 44k |
| livemcpbench | 10% | 0.23 | 283k | 24k | 99k | 142k |
| tau-bench | 2.7% | 0.19 | 142k | 3.2k | 24k | 48k |
| generated, typical | 20% | 0.28 | 300k | 25k | 100k | 161k |
| generated, no repetition | 96% | 0.31 | 300k | 20k | 113k | 187k |

Aider's 38% is an artefact of the measure: its prompts are single long strings that grow, which only cutting by content
sees through. The generator is set to match the most varied real set, livemcpbench, and compresses worse than all four.
Its vocabulary keeps growing: 595 MB of typical text has 20 million distinct-text tokens, 561k words, 3.0M pairs and 7.2M
triples.

## Choices

- **Pairs come from hashes, not a trained model.** The next word is one of a few successors of the last one or two,
  found by hashing them into the Zipf distribution; a fifth of draws are free, and a tenth repeat a run from the same
  text. There is no corpus to ship or to run out of, and one core makes 1.2 GB/s of typical traces (235 MB/s without
  repetition, on a shared machine).
- **The first version began every text with the same few words**, because the chain started from the same state. The
  counts above did not show it; reading the output did. It starts from a random word now.
- **The first sizes were off**: a median of 8 turns gave 66 KB spans with 15% distinct. Six turns give 50 KB and 17-20%,
  depending on how many of the rare multi-megabyte outputs a sample holds.
- **Traces are interleaved by the end times of their spans.** That is the order in which SDKs export them, and it is
  unkind: with 3,000 segments in 7 GB, a segment holds about 47 spans from 32 traces in progress, so hardly any re-sent
  history meets its earlier copy. Figures for stored bytes must come from runs without that cap.
- **Answers are judged after the run**, by regenerating the corpus. Computing them beforehand would need the live
  ingest to be known, and checking during the run would take CPU from the cluster being timed.
- **Rarity is counted, not guessed.** A run of common words picked from a span is often a favourite of the language. So
  four times too many are drawn, and the oracle counts them in a sample of traces. In a team of 9,079 spans the rare
  phrases that were kept match a median of 7 spans, and 51 at the 90th percentile; common phrases match 3,145.
