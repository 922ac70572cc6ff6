# Slots, a map that knows fields, and filters as masks

## The problem

A filter or a field made a search dearer, though it asks for less. In one segment, a top 20 of a common phrase with `status=error` took 10 rounds for 2, since rows were read to try the filter.
A count in a field read 1.3 MB of holders for 8 KB. And sets and the map, in order of time, had a run for nearly every row, which volumes would have copied.

Figures are of one segment on one thread, with only its essentials cached (`examples/narrowed.rs`). "Generated" is 3 GB in 60,000 spans, a quarter of a full segment. "Real" is 3.8 GB of public traces in 407,000.
Rounds, requests and bytes are exact. CPU is from a build with overflow checks on a busy machine, and moves by half. Both formats gave the same totals and hits for every search.

## What is stored

A *slot* is a row's number in the order of label, trace and start. [The plan](format-7.md) was followed, but for three things.

- **A slot is not its recipe's number.** That would part a trace's recipes by label, so reading a trace would take a block for each, and a merge would have to sort recipes that it now streams.
  The price is a second table, of two or three bytes a row.
- **Holders stay in rows.** Whatever joins segments must write them anew in any case, for their fields and origins. So no search by holders changed.
- **A class is not all of an owner's fields.** It is up to four fields that have just the same run of slots, and an owner may be in several. So the sweep keeps nothing for each owner, and a full table of classes costs only size.

| % of the input | generated, format 6 | 7 | real, 6 | 7 |
|---|---|---|---|---|
| map | 0.040 | 0.036 | 0.192 | 0.114 |
| the same with groups of 32 shares for 64, and with [roles](roles.md) | | 0.038 | | 0.126 |
| slots, both ways | | 0.008 | | 0.059 |
| **all that is cached** | 0.071 | **0.077** | 0.246 | **0.239** |
| sets | 1.49 | 0.89 | 0.75 | 0.30 |

The plan expected fields to add a quarter to the map. They don't, because a share is written as a change to one of the last 16, and a conversation's next message takes a byte.
But a look-up must decode its group from the start, so groups were halved. A merge took 5.2 s for 4.8 on real traces, and 10.8 for 9.1 on generated ones, with the columns of values (one run each).

The test of what is held allowed 0.25% of its input. Its spans are short, and the two tables of slots take it to 0.29%. That bound now leaves them out, and another allows them four bytes a row.

The map no longer gives a lead to the cell after it. That saved cells, but a match in a lead needed its own way back to the text.

## Searches

- **A phrase in a field** reads the plain phrase's lists, and passes over the shares of other classes.
- **A count** of sets, bitmaps and phrases of up to six words stays in slots (`search/by_slots.rs`).
- **A filter** that no label passes ends the search before any read. Otherwise rows that it shuts out are dropped by their column before any is read, in all formats. With short lists, a wave is as much wider as the labels are scarce.
  With long ones, the rows that the labels and sets leave become the scope. The same holds for `@span` fields and any other column (`search/masks.rs`).

| A common phrase: rounds; requests; KB; CPU-ms | before | now |
|---|---|---|
| generated top 20, plain | 2.0; 9; 226; 0.9 | 2.0; 9; 225; 0.8 |
| with `status=error` | 10.0; 277; 3,134; 4.6 | 2.2; 54; 676; 2.9 |
| in `@output.value` | 4.8; 362; 2,031; 10.2 | 2.0; 33; 536; 1.9 |
| with a least duration | not measured | 3.0; 17; 686; 3.4 |
| count, plain | 0.1; 0.1; 8; 0.05 | the same |
| count with `status=error` | 1.0; 1; 13; 0.19 | 1.0; 1; 12; 0.11 |
| count in `@output.value` | 2.0; 327; 1,332; 6.5 | 1.0; 1; 52; 1.8 |
| real top 20, plain | 2.0; 6; 164; 2.0 | 2.0; 6; 164; 1.5 |
| with `status=error` | not measured | 1.5; 18; 264; 3.7 |
| real boolean top 20, plain | 2.0; 11; 235; 2.2 | 2.0; 11; 227; 2.8 |

Requests are the ranges that the index names, before the engine joins near ones. Ids, rare phrases and passages with a filter read no more than plain ones, apart from a passage's count with a least duration (58 requests for 8).

**The goal of twice a plain page is met for rounds, but not for a common phrase's requests, bytes or CPU.** Its 20 plain hits are neighbours and share their blocks. Those of a rare label lie apart, and each has a block of rows, of recipes and of text.
Only text laid out by label would mend that.

Through one node's HTTP API, with 2.6 GB of real traces in one segment and a cache of 48 MiB, six pages with `status=error` took 13.8 rounds and 7.3 MB each before, and 0.7 and 0.4 MB now.
In `@output.value` they took 8.5 and 3.9 MB, and now 1.3 and 0.2 MB. The cache was warm from the searches before them.

## What went wrong

- **Plain pages of real traces took 1.5 to 2.5 times their CPU at first.** A system prompt has a few positions and 200,000 rows, and each slot had to find its row. I first blamed a sort, and removing it gained part of that.
  Noting only a step's first rows then gained nothing, since so few candidates took no steps. Now the map is asked how many hold them, and that sizes the first step. Booleans still take a quarter more.
- **A count in slots read the map from the store** where the holders are cached in its place. Such segments now count as before.

## Long lists of ids

Over 255 keys or 64 traces, directories were not asked, so 260 ids took 83,769 requests where 250 took 1,597. Now each directory is asked if its keys cost under half of what searching its segments would, up to 4,096 traces.
That has a test of its own, but was not measured on the rig. A segment that passes is still sent all the ids.

## Left

A count of a heavy term in a field reads its list and decodes most of the map: 1.5-3 ms in these segments, which is 5 to 40 times a plain one's stored count. A set for each side would end that, for perhaps 0.9% of the input. It was not built.
