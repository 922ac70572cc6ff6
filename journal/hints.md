# Hints: what is said unasked, and what is tried

## The problem

Model testers got exact answers that misled them. A sum over `@session:=chat-17` was 0, since only the root named the session. Counts by `@model` had every call twice, and sums of tokens had a parent's total beside its
children's. Words outside an alias, or in a scope, found nothing. So did `>500` beside `"700"`, and `0.25` for a double. A caller of the HTTP API got no hint for anything unless it knew to ask.

A sixth of a burst's searches find nothing, and a second search for each would double their rounds. So hints could not simply be turned on.

## The design

| Kind | When | Further reads |
|---|---|---|
| Evident from the request and its reply | Always | None |
| The likeliest cause of an empty result, untried | By default | None |
| Totals that leave something out or have it twice | By default with `sum` or `count_by` a field, which read every match anyway | A few searches, for as long as the first took, or 250 ms |
| Every cause, tried | With `"hint": true` | Up to 2 s, side by side |

With `true`, a cause that fails its trial is not mentioned. So an absent word gets a general hint by default, and none when asked: the first says what could be wrong, and the second that it is not.

## The first version was too slow

It ruled out each double count among all matches. I had guessed that a search for one match is cheap beside a sum. That holds only if there is one: for honest data it reads everything, and `NOT @call.model:*` inspects each span.
An SDK that repeats numbers does so in every trace, so the second version looks at the newest 64 matches (512 with `true`), and stops if no two of them share a trace.

One node on two cores of a busy machine, an optimized debug build, 100,000 spans in segments of 10,000 behind a store of 30-100 ms, and no cause for a hint. Each cell is the median of nine, taken in turn, in ms and the node's CPU-ms.
The two versions are separate runs, so compare within a row.

| | version | `false` | default | `true` |
|---|---|---|---|---|
| An absent word | first | 2.3; 2.2 | 2.3; 2.6 | 5.5; 6.2 |
| | second | 2.0; 2.0 | 2.0; 2.4 | 4.7; 5.0 |
| All tokens, summed | first | 115; 130 | 389; 422 | 1,078; 1,290 |
| | second | 124; 140 | 118; 154 | 215; 285 |
| The tokens of a rare word's matches | first | 105; 35 | 335; 274 | 325; 267 |
| | second | 106; 29 | 166; 72 | 373; 250 |
| All spans by `@model` | first | 70; 127 | 323; 501 | 1,142; 1,878 |
| | second | 189; 140 | 195; 154 | 285; 249 |

So a small sum still pays about half again by default, and over twice the CPU. A program that sends many should say `false`. No burst was timed.

## Counts by an alias

Trying their hint made a count by `@model` [twice as slow as in 0.2.0](feature-times.md). Three nodes had eight cores of their own. Each cell is the median CPU-ms of 15 searches.

| | 0.2.0 | `false` | default | `true` | untried: default | `true` |
|---|---|---|---|---|---|---|
| 1 GB of generated traces | 57 | 62 | 119 | 222 | 54 | 56 |
| 25 MB of real ones | 7.3 | 8.5 | 25.7 | 30.7 | 7.8 | 8.1 |

| Option | Verdict |
|---|---|
| One search for the sample with its values, in place of up to four | It alone took 36 CPU-ms of the gigabyte. Even 20 hits without values took 19, since the first wave reads all ten segments |
| Take the sample beside the count | It saves no CPU, and could take memory that the count needs |
| Count by `@call.model` in the same scan, and compare | Nearly free with columns, but four times the count on what 0.2.0 stored |
| **Say it untried** | Free, and it misses no double count. Data without one gets the hint too, but its advice still holds, since `@call.model` is far quicker |

The advice for a sum depends on the cause, so those are still tried. Of the gigabyte, a sum of an attribute takes 51-52 CPU-ms with `false`, as in 0.2.0, 84-97 by default and 145-148 with `true`.

## Scopes

| Way | Outcome |
|---|---|
| Search them | It changes what a word matches, for every team whose SDK has a name, and old segments lack them |
| Say so with every empty result | It is the default's general hint. With `true` it would be noise on every absent word |
| Read one span for each scope among the newest 256 | Built (`read/origins.rs`). It misses a scope that the team has stopped using, unless the search's times reach back to it |

## Field names in MCP

A hint that names another field repeats recorded text, which a sender chose. MCP promises that all such text is inside `untrusted_trace_data`, so that hint goes there, and `hint` points to it.

## Not done

`est` still finds `C:\test`, since that is the stated price of the second reading. A span that has both `"700"` and `5` in one field gets no hint, and nor do two siblings that record one call.

## The hints of 0.3.0

| Given | For |
|---|---|
| Always | `start` after `end`; a blank `name` or `service`; a field of the instrumentation scope; a bare `0.25` without hits; a phrase that starts or ends with punctuation, which only `REGEX` sees (in a query of 128 bytes or more, only with `true`) |
| With `true`, which the page, the command line and MCP send | `q` is a trace's id; a star in quotes; `@price:0.25` for a double; a compared field with strings of digits. Without hits also: words that are in another field, in other spans of a trace, or in the scope of one of the newest 256 spans; a `name` or `service` that no span has; matches that are dated in 1970 |
| With `true`, and by default with a field outside `@span` in `sum`, `count_by` or `aggregate` | The above, and totals that leave out strings of digits or other spans of the same traces, as when only the root names a session. Totals that count twice: a parent or an event that repeats a number, and in a count of `@tool:=` a tool's request beside its run |
| Unless `false`, if there is no other | A count by `@model` or `@tool` can have a call twice. That is never tried |
| By default otherwise | For a search without hits, the likeliest of those causes, untried. For a count of `@tool:=`, that it can have a call twice |

By default the further searches get as long as the first took, from 250 ms to 2 s, and a query with a pattern, a path or a `@call` field gets none.
Double counts are looked for in the newest 64 matches, or 512 with `true`. By default strings of digits are too.
