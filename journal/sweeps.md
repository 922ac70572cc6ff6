# Sweeps, and the list of words

## The problem

A pattern without a whole word was tried on values that had been put together. Each call to a model repeats its conversation, so the same text was read many times.
On one real segment (3.83 GB of input, 406,759 spans) a count took 12 to 63 CPU-seconds. The goals were 5 CPU-s a TB for a substring, which is 19 ms there, and 120 for any other pattern, or 460 ms.

## What was built

- **A pattern is tried on each distinct piece once.** Values are only cut after an ASCII separator, or before a quote or a letter of an unspaced script. So each pattern has runs of
  characters that lie in one piece. The most telling is its *pivot*, and its *outline* is the pivot with as much of the rest as fits in the piece.
- **A piece is sure, in doubt or ruled out.** The holders of sure pieces are found as those of a term are. Only a doubt is read with its neighbours, and only then a whole value.
- **The outline runs in five lanes** of a lazy DFA, since one lane waits for each transition's load. Several patterns share the reading of the text.
- **A merged segment of format 7 with 2 MB of text lists its words.** A pivot with a run of letters is looked for in that list, and only the pieces with those words are swept.
  The list took 2.1 MB, or 0.055% of the input. No node keeps it, and segments that are mostly noise have none.

## Figures

CPU-ms for a count on that segment, in a `quick` build on a busy machine.

| pattern | format 6: a sweep | format 7: with the list |
|---|---|---|
| `ConnectionReset` | 498 | 114 |
| `(?i)serializ` | 457 | 105 |
| `sql/compil` | 324 | 60 |
| a substring that nothing has | 490 | 149 |
| `AKIA[0-9A-Z]{16}` | 492 | 76 |
| four kinds of secret in one pattern | 532 | 304 |
| `(\w+Error): ` | 603 | 303 |
| mail addresses | 629 | 574 |
| `\d{16}` | 441 | 516 |
| `\b\d{16}\b` | 709 | 833 |
| `(?i)password.{0,20}\d{4}` | 971 | 592 |

So a substring takes 16 to 39 CPU-s a TB, and misses its goal. Other patterns take 80 to 220, around theirs. `\b` still costs half as much again: a piece that passes the outline is tried by the
exact automaton, which asks about assertions at each byte.

| change | by itself |
|---|---|
| Pieces and outlines | 12,000-63,000 to 600-770 |
| A class that repeats tells less each time, so `\w{20}` is no longer taken for the pivot | four secrets: 1,093 to 532 |
| Twins of second readings are passed over, with some smaller changes | about 600 to 490 |
| A page keeps what the list has told it from batch to batch | a page of `(?i)serializ`: 761 to 95 |
| Places are judged by the blocks of text that they are in, not by their number | `sql/compil`: 508 to 60 |

## Stand-ins

A profile showed that three quarters of an absent substring's time went into reading a few spans whole. They have text that can't be cut, which is searched through *stand-ins*, and each of those was a doubt.
A stand-in has its value's tokens, so the pattern's words now rule it out, and the list of words has it. The exact automaton also got a loop for ASCII that doesn't decode characters.

The same 3.84 GB, in two segments. Each is the least of three counts, with the same totals. The runs were at other times on a busy machine, so a change of a third may be noise.

| pattern | CPU-ms before, release | after, `quick` | after, release | CPU-s a TB, release | goal |
|---|---|---|---|---|---|
| `ConnectionReset` | 56 | 6 | 8 | 2.1 | 5 |
| a substring that nothing has | 56 | 5 | 5 | 1.3 | 5 |
| `(?i)serializ`, in 5,919 spans | 65 | 18 | 21 | **5.5** | 5 |
| `sql/compil`, in 3,032 | 39 | 34 | 39 | **10.2** | 5 |
| `AKIA[0-9A-Z]{16}` | 68 | 6 | 7 | 1.8 | 120 |
| four kinds of secret | 429 | 259 | 289 | 75 | 120 |
| `(\w+Error): ` | 350 | 237 | 261 | 68 | 120 |
| `(?i)password.{0,20}\d{4}` | 623 | 406 | 468 | **122** | 120 |
| `\d{16}` | 738 | 504 | 627 | **163** | 120 |
| mail addresses | 783 | 535 | 672 | **175** | 120 |
| `\b\d{16}\b` | 986 | 632 | 802 | **209** | 120 |

`\b` still costs a quarter more, where it should cost nothing.
What stands in the way: a whole sweep is about a third decompressing, a quarter the sieve, and a sixth decoding escapes. `\b` has the exact automaton read each piece with a long number. `sql/compil` was not profiled.

## Options that lost, or were left

- **A list for each block of text** took 1.5 MB. The list that was kept is sorted with the terms, so a merge writes it as it goes.
- **Keys for the starts of ids in the directories** were not built or measured.
- **One segment on several cores** was not built. A search has many segments, and a job runs them side by side.
- A page of a rare pattern takes 14 to 21 rounds of reads, and a page with a count sweeps twice.
- What the list costs a merge was lost in the noise: 5.3 s against 5.5 in one pair of runs, and 6.4 against 5.2 in another.

## Wide patterns

CI found that `[a-m][a-z ]{40}[n-z]{14}[a-z ]{40}[a-m]` took 2.9 times the CPU that it did without sweeps. It reaches a cut from nearly every piece, so it was tried on the pieces and again on their values.
A pattern that needs 32 characters in a row of a class with the space is now tried on whole values, as before, unless it also has a word.
