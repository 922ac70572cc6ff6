# Seams: phrases that cross from one piece into the next

A segment indexes each distinct piece of text once, so two pieces that are neighbours in one value are strangers in
another. A phrase across their seam must match in the first value only. The directory has the same problem, since a
filter that lacks the word runs across a seam prunes real matches.

Figures are from `crates/index/examples/measure.rs`: one thread, the store in memory, on a 32-core EPYC under a load
of 60-110 from other builds. Sizes and rounds are exact. Times are thread CPU time and moved by up to half between
runs. "Real" is 139 MB of real traces and "typical" is 600 MB of generated ones, each in one segment.

## What we do

The context has since grown from three tokens to five, for the sake of [longer keys](rare-phrases.md).

- A piece's identity includes the **three tokens before it**. Any phrase of up to four tokens is then whole in the
  position stream wherever it occurs, and belongs to the piece that holds its last token.
- That context is **written only when the piece before it in the stream doesn't already end in it**. Otherwise
  positions simply flow on. In a tail of typical traces, context and gaps were 0.3% of the positions (before
  lifting, below).
- A value is a list of **runs** of positions. A longer phrase inside one run and its context is certain.
- For a longer phrase we look up its rarest window of four, and note how far the other tokens agree on each side. A
  disagreement counts only for runs that reach that far, since beyond a run's end the stream holds someone else's text.
- What stays unsure is followed through the span's recipe. Up to 12 tokens are checked against the lists that were just
  read, which costs no round. Passages are checked against the text, which the snippet needs anyway.

## The options

All were built (`experiments/seams`). Counts are the median and worst of 60 phrases drawn from the data, in µs.

| | stored, real | stored, typical | count, 3 tokens | count, 8 tokens | rounds of a count, at most |
|---|---|---|---|---|---|
| no context; join partial matches at run ends | 7.93% | 14.54% | 376 / 6,992 | 317 / 14,291 | 1 |
| 3 tokens, written before every piece | 8.47% | 15.38% | 119 / 5,547 | 66 / 1,054 | 1 |
| **3 tokens, written where needed** | 8.18% | 14.67% | 69 / 1,701 | 61 / 839 | 1 |
| the same, settled on text only | 8.18% | 14.67% | 69 / 1,688 | 61 / 1,216 | 2 |
| 7 tokens, written where needed | 8.43% | 14.72% | 108 / 2,326 | 74 / 647 | 1 |

The times are on typical traces, with the hot tables cached.

Without context the index is smallest, by little, but every word near a run's end is a possible match, and counts cost
five times as much. It would also need a separate way to get seams into the filters. Writing the context before every
piece was the first plan. Its extra tokens matter less than what it does to runs: each piece becomes one, the holders
table grows from 0.08% to 0.41% of the input, and a count of a common pair takes 2.7 ms instead of 0.8.

Seven tokens is a near thing. It costs a quarter of a point on real traces and removes the worst count there (a
six-token phrase of JSON keys, 9.6 ms against 0.5). We kept three because stored bytes on real traces are close to
their target, and the worst case is still short.

## The wrong guess: that cutting finds the repeats

The first full measurement stored 11.6% of real traces and 18.7% of typical ones, against goals of 8.6% and 14.7%. The
generator makes 17% of its text distinct, and we saw 26%. The cause was escaping: a tool's output arrives once as a
value, and from then on as a string inside the conversation's JSON. No cut makes those the same bytes.

So a long JSON string is now **lifted**: unescaped, and cut like a value. The pieces around it note which of three
encoders' styles puts it back. We lift only when escaping again gives the same bytes, and when the extra level of
decoding can't change a token. Anything else stays as it came.

That alone left each message's first piece stored twice, because its context differs: nothing before a value, and
`role tool content` before its copy. So a **head** of three tokens is cut off first, and the rest has the same context.

| distinct text | real | typical |
|---|---|---|
| as cut (before commit `088c31c`) | 24.2% | 26.1% |
| lifted | 18.5% | 19.0% |
| **lifted, with heads** | 16.1% | 18.4% |

Everything after the cut works on distinct text, so indexing, sealing and merging got about 30% cheaper too. A string
that was seen before costs one hash and is not cut again.

## Passages in boilerplate

A passage's window can fall in a system prompt that thousands of spans hold. [passages.md](passages.md) has how those are ruled out together.

## How we know that it is exact

`crates/index/tests/index/exact.rs` builds values from a few fragments over as few as two words, so most near misses
exist somewhere. Pieces have zero, one or two tokens; text is periodic, cut short, and nested past four levels of JSON.
Each case goes through a tail, its replica, its segments and random merges, against a scan of whole values. It was run
once with 2,520 seeds. Of three bugs planted afterwards it caught two. The third, in a merge's handling of context, now
has a case of its own.
