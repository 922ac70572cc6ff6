# `@said` and `@seen`: read at search time

## The problem

Every prompt repeats its conversation, so one error matches 9-18 spans, and no query could ask who said it. The goal was twice the cost of the same search without a field, for 5% more of ingest's CPU.

## The options

| | For | Against |
|---|---|---|
| Each entry is a further value under a [role](roles.md) | A search is a plain one | What is said is nearly all the distinct text, so it would be tokenized, stored and merged twice. Reading the messages alone takes about 6 CPU-ms a MB of real traces, or a sixth of ingest |
| The cutter ends a piece at each entry, and runs have kinds | Nothing is stored twice | The same reading, unless a writer remembers each prompt's start. A run for each message of the history. It changes every piece, while ingest [misses its own goal](ingest-7.md) |
| **An inspection, behind a guard of words** | Ingest only marks odd spans. The transcript's reader is the definition, so the two can't differ | Each span that has the words is put together and read |

We took the third. The first two were weighed by the reader's cost, and not built.

## What it costs

One node, 1.2-1.4 GB of real traces a team, warm, on a busy machine. CPU-ms, from one run.

| | Plain: matches | top 20 | count | In the field: matches | top 20 | count |
|---|---|---|---|---|---|---|
| An account, in `@said.tool_result` | 24,306 | 17 | 2 | 7,950 | 54 | 1,711 |
| The same, in `@seen.user` | | | | 1,874 | 285 | 1,301 |
| `"the user"`, in `@said.assistant` | 169,375 | 7 | 9 | 7,561 | 69 | 1,456 |
| The same, in `@said` | | | | 50,369 | 50 | 15,332 |
| `AttributeError`, in `@said` | 5,446 | 9 | 3 | 410 | 3,394 | 3,486 |
| The same, in `@said.assistant` | | | | 201 | 199 | 153 |

**So the goal is missed, by 3-400 times for a page and 50-1,700 times for a count.** The profile is flat: decompressing, escaping pieces again, finding the ends of strings, and allocating.
What a model says can only be in the output, so those kinds guard by it alone, and read a tenth as much. The way to the goal is the second option, with a reader that goes on from a known prompt.

Finding the ends of strings by blocks, and naming kinds without allocating, were the largest parts of that profile. With both, on 3.84 GB of real traces, in CPU-ms from one run on a busy machine:

| | Plain: top 20 | count | In the field: top 20 | count | that count before |
|---|---|---|---|---|---|
| An account, in `@said.tool_result` | 3 | under 1 | 18 | 1,575 | 1,885 |
| The same, in `@seen.user` | 4 | under 1 | 136 | 1,250 | 1,789 |
| `"the user"`, in `@said.assistant` | 1 | 1 | 140 | 2,043 | 2,466 |
| The same, in `@said` | 1 | 1 | 92 | 19,625 | 24,873 |
| `AttributeError`, in `@said` | 4 | 1 | 62 | 2,663 | 3,784 |
| The same, in `@said.assistant` | 2 | 1 | 93 | 126 | 155 |

That is a fifth less, which is within the noise. **The goal stays missed, by up to four orders for a count,** and no tuning will meet it: a plain count is stored, and this one reads each span that has the word. Only kinds that are stored can.

A span was charged 800 bytes for each step of its reader, so one of 200,000 short messages got a 400 on a node of 1 GiB. The reader's steps are now charged only for the entries that they give.

## The guard

A guard must hold for every span that matches, and two things have words that the span's values lack.

- **A result that was sent in parts is joined,** so a phrase may cross from one part into the next. The member `text` or `content` stands right before each part, so the guard also takes spans in which one of those precedes a word of the phrase.
- **A structure is read as JSON,** with its names, which are no words to the index. The writer marks such spans, and they are all read. A segment from before format 7 has no marks, so all its calls are read, and directories rule nothing out.

We first let one difference stand: JSON in a later part of a joined result keeps its escapes, and so has tokens such as `nfoo` that the index lacks. A model tester found it at once, and such spans are now marked too.
That is one more quick pass over each string at ingest, which was not timed.
