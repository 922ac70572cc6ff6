# Text that never repeats

## The problem

Base64 splits at `+` and `/` into 31,000 tokens a MB, all distinct, and their terms took nearly as much as the text. The goal was 1.2 times the input, and half the CPU. **It now stores 1.10, but takes about as much CPU as before.**

Figures are from the index alone, on 302 MB of spans that each have one image of random bytes. They are sealed at 40 MB and merged once (`crates/index/examples/merges.rs`).

| % of the input | Text | Terms | Filter | All |
|---|---|---|---|---|
| Seals, before and now | 75.7 | 64.5 | 4.8 | 145 |
| Merged, before | 75.7 | 64.7 | 3.1 | 144 |
| **Merged, with stems** | 75.7 | 30.9 | 3.1 | **110** |

## The design

A token is *noise* if it has 16 bytes or more, and its first 15 are ASCII with a digit and a letter past `f`. A term keeps those 15, so the rule needs no text. Its *stem* is its first eight bytes and a mark.
A segment with the part `Noise` lists all noise under its stem (`merge/noise.rs`). Such a list is not exact, so a match is confirmed on the text, as one of a tail's spilled terms is. A prefix of over eight bytes is unsure of a stem's positions.

[The plan](format-7.md#words-and-noise) differs in three ways:

| | Why |
|---|---|
| **Only a last merge makes stems, and only if half of its text is noise** | Ids of calls and keys look like noise too. Other teams' searches for those stay exact from lists, and stay in volumes |
| **The filter keeps whole tokens.** A later merge or rewrite takes them from the text | Otherwise every search for such an id would ask every directory for two keys, since older filters have the whole token |
| Eight bytes, not six | A GB has 17 million such tokens, so about one stem in a hundred would be taken by chance |

A segment with stems gets no list of words, which would outgrow its room, and no column, which would hold a hash for each token. So its team's counts read those segments one by one, and a substring sweeps them.
A merge with one such input has stems too, whatever its other inputs are.

## The CPU

| CPU-ms a MB, on a busy machine | Tail | Seal | Merge |
|---|---|---|---|
| Two runs before | 7.7, 9.0 | 10.9, 9.7 | 12.4, 13.2 |
| One run with stems | 11.3 | 12.8 | 13.5 |

Tails and seals did not change, so those columns show the machine's noise. Nothing was timed in a cluster.

Stems are as many as the tokens were, and the time goes to each term: its place in a dictionary that no cache holds, BLAKE3 for the third that are long, sorting, and each merge's tournament. Half would need noise to have no terms at all, in the tail too.
Then every word of a query would need a filter to spare it a sweep of the images, since `the` is a token of base64 too. That was not built.

Keeping terms exact, with six bytes and a hash of 96 bits, would store 1.32 (*arithmetic*).
