# Format 7, on paper

**This is the plan as it was before any of it was built.** The table says what became of each part, and its file has the reasons. Format 7 was frozen for release 0.5.0, and no longer changes.

| Part | Built | Departs from the plan |
|---|---|---|
| Footer's parts, `secret` | Yes | The footer also counts its tables. Commands and services were added with each part, and not in one commit |
| [`slots`, `classes`](slots.md) | Yes, as one part | A slot is not the recipe's number. Holders stay in rows, and the column of labels stays. Sets by side are in volumes |
| [Roles](roles.md) | Yes, for aliases | They are further values that only searches see, and not cuts in recipes. [Messages are read at search time](said-and-seen.md) |
| [`columns`](sheet.md) | Yes, as the *sheet* | By row, with a dictionary for each block. Tools' members are inside the arguments' entries. Only [`HAVING`](having.md) is judged in a segment, and no volume marks shared traces. [Pairs](repeats.md) are not stored |
| [Volumes and links](volumes.md) | Yes | Heavy is 8,192 positions. The cipher's key comes from the column's nonce. [Widths follow the team's size](shelves.md), and the shelf is on the volume's record. [Grams have up to six words, and keys have tallies](dearest-counts.md) |
| [Lexicon and stacks](index-once.md) | Otherwise | Copying text unopened stored 22-59% more, so a stack still drops repeats and gives positions anew. No part, no generations, and no lists in parts |
| [`words`](sweeps.md) | Yes | Skeletons were not moved, and directories have no keys for the starts of ids |
| [`noise`](noise.md) | Yes, as *stems* | Only in a last merge that is half noise. Eight bytes. Filters keep whole tokens |
| [Jobs](search-jobs.md) | Yes | |
| Blanking, large tails | No | |

A model that had just changed the index read the design, and its objections are worked in. Figures come from prototypes on release 0.4.0 unless they are marked *arithmetic* or *guess*.
A *full* segment has 9-13 GB of generated input in 250,000 spans. "Real" is 3.8 GB of public traces in 407,000 spans.

## The problem

Four needs each want another index, and they pull against each other.

| Need | Today | Wants |
|---|---|---|
| Counts | 408 KB, 1.5 requests and 350 µs in every segment: nine tenths of a burst | Lists split until they are short, rows in the order of traces, and many segments side by side |
| Narrowed searches and measures | 3 to 15,000 times a plain search | To know the field and the role of a position without reading its span; columns |
| Ingest | Each token is indexed three or four times | That merges copy lists, and never open them |
| Substrings | 700-14,000 CPU-s a TB | A list of whole words |

Short lists, a new order of rows and text laid out by role all rewrite what stacking wants to copy. Erasure must reach all of them.

## The decisions

1. **Positions and slots are given once, and afterwards only shifted.** A *slot* is a row's number in the order of traces. A stack lays its inputs' positions end to end, and their slots too.
   So it copies lists, sets, the map, the holders and columns with an offset. Only the table of rows, which stays in order of time, is merged, and the holders' index gets its rows' new bounds.
2. **The map says in which field and role a row holds a position.** The text is not laid out by role. A narrowed phrase reads the lists of the plain one, and masks the map.
3. **Short lists are in a volume only, which is a copy.** A segment stays whole by itself. A volume can be lost, dropped or built again at any time, and no answer changes.
4. **A table of links replaces text and recipes in a passage's count.**
5. **Erasure blanks a segment, and renumbers nothing.** Its column in a volume dies with a key that only the old segment had.
6. **The ledger holds no lexicon.** A job takes it from the team's segments.

```
 tail ──seal──► small segment ──index──► indexed ──stack──► full ──split──► column ──transpose──► volume of 64
   │             as today                 ▲  lists, grams,   copies          short lists,          a count reads one
   └─────── a large tail ──index──────────┘  sets, map,                      sets and links        range for each key
                                             columns, words
```

## A segment's parts

The footer starts with a list of `(part, version, table indexes)`. A reader passes over a part that it does not know, and searches as today without one that is missing. So each part can land alone.
The ledger's record has the same list as a mask, for the planner and the merge policy. A stack takes only inputs with equal masks; others take today's merge, which stays, and writes all parts.

| Part | Holds | Cached | Stored, % of the input: generated; real | Needs |
|---|---|---|---|---|
| `secret` | 16 random bytes | in the footer | | |
| `slots` | The row of each slot, the labels' ranges of slots, and the map, holders and sets in slots | all but the holders and sets | map 0.05; 0.13. Sets 0.8; 0.3, for today's 1.6; 0.8 | |
| `classes` | A class for each run of slots in the map, and the sets of heavy terms by side | with the map | map +25%; sets +0.9 (*guess*) | `slots`, roles |
| `lexicon` | Today's ranked words, with a generation. Lists may have parts | in the footer | +1.3 for repeats that stay; 0 | |
| `columns` | Short values and trace numbers, by slot | bounds only | 0.05; 0.16 | `slots` |
| `words` | All distinct tokens, whole | no | 0.55; 0.1 | |
| `noise` | Says that noise tokens are listed by their start | | less | |

What is cached lies in one range just before the footer, so a cold segment costs one round more, and not today's two. It adds up to 0.095% (*arithmetic*) before volumes' indexes and directories' guides, so the goal of 0.1% needs a smaller map or footer.
A map can be three times as long as the holders, and then the holders are cached in its place, as [today](pages-from-the-map.md).

The least read of a list is 24 KB today, and the planner guesses the lengths of lists that share a block. [Those guesses](passage-windows.md) cause most extra rounds. So blocks of terms are 4 KB, in volumes too, and their index has the logarithm of each block's longest list.

Skeletons move to a table of their own when `words` lands. They are 39% of real distinct bytes, which a sweep would inflate for nothing.

### Slots

An indexing job orders its rows by service, name, status, trace and start. A word stays in a conversation, so its rows are then a few runs: that took sets from 3.2% to 1.7%, and from 3.7% to 1.2% on real traces.

- **A slot is the number of the row's recipe.** Recipes are nearly in that order already, and the cached row origins already lead from a row to its recipe. Only the way back is new: 0.004%; 0.025% (*arithmetic*).
- **A label is a range of slots in each stacked input,** so the column of labels goes. A filter by service, name or status is a mask that takes no read. Past 4,096 labels the rest share one, as today, and their rows tell.
- A page still walks rows in order of time, and tests each one's slot in a bitmap of slots. Turning whole sets into rows would cost it 0.5 ms for each set and segment. Only a rare term's few slots are turned into rows. Counts and measures stay in slots.
- Dead rows stay rows in the ledger. A searcher turns them into slots, as it does the two ends of a time bound.

The first design gave each column of a volume a map of its own, as the prototype has, so that old segments could join. But then two maps must be cached, which is 0.13% against a goal of 0.1%. Older segments join a volume only after a rewrite.

**To measure first:** the sets' sizes were measured with one order for the whole segment. In a stack of eight, a trace that spans inputs has a run in each.

### Roles and classes

The writer decides what a value means, by versioned rules, as it does for `@call`. A *role* is a side (input, output, a call's name, arguments or result, or none), a kind of message, and whether it is said or only seen.
A source's table of fields then lists pairs of key and role, so recipes, holders and merges keep their shape. A recipe gains one kind of run, which goes on in the same value under another role.
The cutter ends a piece where a role changes. A span whose messages can't be laid onto pieces is marked as not kept, and is inspected as today.

A *class* is a set of those fields, numbered in each segment. Each run of slots in the map has one. On real traces fields part 12% more runs (1,485,075 to 1,660,027), before roles.

| A narrowed phrase | Reads |
|---|---|
| with a short list | The plain phrase's lists. The map's runs of other classes are passed over |
| of a heavy term, in an alias | That side's set, if the labels' classes show that the side holds nothing else. Otherwise its list and the map |
| with a filter | The same, under the filter's mask of slots. It starts from the smaller of the two |

**Zones were the other design:** lay the stream out by who holds a piece, and read only that part of a list. But nearly every piece is first some span's output and then many spans' input, so zones would not part those two, and each stack would have to move text.
Directories get no keys for errors either, unless a measurement asks for them. A team with volumes rules 64 segments out in one read, under any mask, and one without has few segments.

**To measure first:** what cuts at roles do to recipes. Real spans have 29 runs each today. If a turn adds one to every later span, keep roles only for what is said and for tools, and decide `@seen.KIND` by a table of entries.

### The lexicon, and stacks

A job takes the lexicon of the highest generation among the team's indexed segments, from that one's footer. It starts a new generation if those words cover under nine tenths of what its own would. All writers therefore agree after one round, with no command, and a restore needs nothing.

- A footer names a ranked word only if its segment has it, and leaves the other ranks empty. So erasure needs no rule for lexicons.
- A stack keeps the grams of the words that each input either ranks alike or lacks. So a lexicon only decides costs, and never an answer.
- A list has at most one part for each indexed input, the newest first, and stacks are not stacked again. Inputs that overlap in time give a page's first wave a zone in each part, and so up to eight reads of a long list. The prototype read 8-17% more bytes; its requests are still to be counted.
- A stack keeps replaced rows as dead ones. An input with deleted or expired spans is blanked first.
- Small seals stay as they are: indexing them stored two fifths more.

### Columns

Each key whose values have at most 256 bytes gets a sorted dictionary, and packed numbers by slot in blocks of 8,192. So do the trace, `@call`'s fields, the top members of tools' arguments, and the hashes of a call's arguments and result.
A segment has at most 256, for the keys in most rows, and the footer has each one's type, bounds and number of values. Other keys are read as today. A stack joins the dictionaries, and maps the numbers.
Values that are ids are also directory keys, with span ids, so `=` rules segments out.

**A segment can't know which of its traces lie elsewhere.** A late span may come after it, and asking the directories for every new trace would take 8,600 reads a second (*arithmetic*). So:

1. A segment joins on its trace numbers, and has one small state for each matching trace.
2. A volume's build compares its sorted trace ids with those of the team's other volumes, at 6 MB each. It stores which traces are shared, for both sides. Only those states leave their searchers.
3. Sources in no volume send the states of all their matching traces, as sorted bytes. Those ids go to the volumes' searchers too, since they may be in any.

Sending every state would take about 0.5 CPU-s a TB (*guess*), against a goal of 5. So step 2 spares the coordinator at 54 TB, and can land last.
Calls that two spans record are paired when a segment is indexed, as a bit for each slot. Calls that may have a partner elsewhere go the way of the states.

### Words and noise

`words` is sorted and compressed apart from the lists. A fragment is sought there in 5 ms, and its words become one union, as a prefix's do. Directories gain the first four and eight characters of tokens that look like ids.

A token is *noise* if it has 20 bytes or more, with both digits and letters past `f`. That rule reads only the folded token, so a query knows it too. Noise is listed under its first six bytes, is in no run of the directories, and is not in `words`.
A match of it is confirmed on the text, and a substring sweeps the blocks that the footer marks as having noise. Base64 should then store 0.75 for its text and 0.3 for its index (*arithmetic*).

## Volumes

A *column* is a volume of one full segment, as a filter is a directory of one. A job makes it from the segment's words and map, in 3 CPU-ms a MB and two bytes of memory a position.
Columns are transposed once, 64 at a time, as a long merge with a job for each range of keys. Sixteen are enough once the newest is an hour old. Only teams with 32 full segments get any.

```text
volume  = part*  index                    the index has each block's first key, and the heavy words and grams
block   = entry*
entry   = key  head  sets  lists          the head has each column's lengths, and the rows in its set
key     = a word's or a link's hash of 128 bits | up to four classes of words
```

- A word or gram with 16,384 positions is *heavy*. It has only a set, and is split by the word before and the word after, up to four words. Other words stand in a gram as one of 256 classes, and their own short lists settle that.
- A column takes its heavy words and grams from the team's newest volume, as hashes, until they no longer fit. Only columns with the same ones are transposed together.
- Words get sets from 64 positions, and grams from 512. Rare ids are left to the directories.
- **Columns need not be neighbours in time.** The ledger lists a volume's segments by id, as it does a directory's. A segment that has no live column is counted as today, and gets a new one.
- **A volume's searcher owns its segments,** since it needs their maps. The rank of a segment's owners therefore comes from the volume that it will be in: the first job chooses a *shelf* number, which all 64 keep. Otherwise each volume would move 450 MB of tables.
  That is a coarse unit, as the largest team has about one volume for each node. If balance suffers, four searchers share a volume, and each reads its quarter of a long entry.
- A count is one operator: read, decrypt, intersect, mark slots, mask, and count bits. A lone key with a set and no mask is answered from the entry's head.
- A page asks the newest volumes beside the directories. Their exact counts plan one wave, and rule out the segments that a boolean or a passage passes in vain.
- A damaged or missing volume is dropped. Backups leave volumes out, and a restore drops them from its views.

**Copy or move?** If a segment gave its grams and sets up to the volume, it would store 4 points less. But every kind of search would then need a second source of lists, a lost volume would slow all pages, and each erasure would have to index grams again. We copy.

| % of the input (*arithmetic*) | Generated | Real | Goal |
|---|---|---|---|
| Today, with directories | 20.3 | 6.3 | |
| A segment of format 7 | 22.5 | 6.3 | |
| With its column | 35 | 9.7 | |
| The main job's teams, of whose bytes 79% have one | **32** | 9.0 | 30; 9 |

So generated traces would miss the goal by two points. The first lever is a heavy word of 65,536 positions, which stored two points less and read 69 KB for 39. The second is to leave the triples out of segments that will get a column, for 1.5.

### Passages: links in place of text

This was the case without a cure. A passage of real traces is in many pieces, most candidates cross a seam, and each is checked on text and recipes that lie apart.

Two things replace those reads. In a volume a request is shared by 64 segments, so lists for *all* of a passage's tokens are cheap, and they say what the text would. What the recipes would say is in a new table.
A *link* says that some slots go on from the end of one run to the start of another. Its key is the six tokens that end at that start. The context makes those whole in the stream, and the query has them, so links are read in the same round as the lists.
A row matches if a path of its cells and links spells the passage.

One doubt remains. A row that holds a piece twice may enter it from the passage's start one time, and leave it toward the passage's end the other. So the map and the links mark where a row's walks join and part, and a path that parts after a join is checked on its recipe.

[`experiments/links`](../experiments/links/README.md) worked this out for 400 passages of 20-200 tokens in each of four real segments. No sure verdict was wrong, and every total was today's.

| Mean for one passage and segment | All three sets | agentdojo | enigma | mini-swe-agent |
|---|---|---|---|---|
| Today: requests; KB | 83; 1,613 | 97; 1,926 | 13; 240 | 13; 207 |
| Lists alone: passages with a row in doubt; blocks of recipes | 55%; 24 | 56%; 16 | 18%; 21 | 31%; 4.8 |
| **With links: passages with a row in doubt; blocks of recipes** | **4%; 0.1** | **4%; 0.1** | **4%; 0.9** | **3%; 0.2** |
| Keys of lists; their positions | 38; 78,000 | 32; 72,000 | 47; 26,000 | 51; 25,000 |
| Keys of links that are asked; that exist; their KB | 69; 2.7; 48 | 66; 3.4; 52 | 76; 1.1; 5 | 82; 1.0; 31 |
| The table of links, % of the input | 0.17 | 0.34 | 0.08 | 0.08 |

That is about 110 requests for a volume, so **two for each segment, against an aim of ten,** and about 200 KB. The marks part 1-3% more of the map's runs.

- The costs are counted, not paid: nothing was encoded or timed. A link is taken as 6 bytes and 3 for each run of slots, and a position as 2.
- Every passage was drawn from the segment that it was counted in, by span and not by bytes. The study before this one drew them otherwise, and found 207 requests.
- 200 KB in each of 5,000 segments is still 1 GB. So read three rare windows first, and the rest only for volumes that keep a candidate. A filter of the links' keys in the index would spare most of the 69.
- Today's figures leave out the engine's pages and the gaps that it reads across. With those a count takes 69 requests and 5.5 MB, and 110 requests would take about 2 MB a volume. That is too dear for a single column, which is therefore not used for passages.
- Four in five pages of real passages take a third round in their segment, for text beyond a seam that only a recipe names. If volumes' counts don't end that, the links go into the segment too.
- Hashes of shared text, the earlier plan, settled 8% of real visits. They are not needed.

## Erasure

Today a rewrite is a merge of one segment, at 60 CPU-s. *Blanking* keeps every position and slot. It copies text blocks and lists' frames, and opens only those that hold text which no remaining row uses. That should take about 5 CPU-s (*guess*), and it needs no memory to speak of.
It still reads and writes the whole object, since a trace has a term in nearly every block. Only the pace of rewrites bounds those bytes.

| Where a deleted trace's text is | How it goes |
|---|---|
| Text, lists, grams, sets, map, rows, recipes | Blanked. Its slots stay, as a range that is dead for good |
| Dictionaries of columns, `words`, field names, labels, the footer's keys and ranked words | What no remaining row uses is left out |
| A volume | Each column's sets, lists, links and counts are encrypted (AES-CTR, by a key from the segment's `secret` and the volume's id, with the entry's key as nonce). The blanked segment has a new secret, so the column can't be read once the old object is deleted |
| A volume's keys, and directories | Only hashes and lengths, as the promise allows today |

The blanked segment gets a new column and joins a later volume, for 30 CPU-s that erasure does not wait for. A volume with half of its columns dead is dropped. Retention drops one with its last segment.
A cached page of a volume is ciphertext, so the caches need no new rule.

## The ledger and the messages

All of this is appended in one commit, in this order, which also adds `since_7` and raises the format. It is the first of the work on format 7: a format with nothing in it would only close the way back to 0.4.0.

| Type | Gains |
|---|---|
| `Segment` | `parts: u32`, `lexicon: (u32, u64)`, `shelf: u64`, and the length of what must be cached |
| `Layout`, `Swap`, `Change` | `volumes`, each with its objects, its heavy words' hash and its segments' ids; their long merges |
| `Inputs` | `Column(segment)`, `Volumes(ids)`, `VolumePart { merge, part }`, `VolumeJoin(merge)`. A column's job claims nothing but the column, so it never holds up an erasure |
| `Outputs` | `Volume(listing)`, `VolumePlan(plan)`, `VolumePart(part)` |
| `TeamCommand` | `DropVolumes { ids }`; and for searches that are jobs, `StartSearch`, `TakeSearch`, `EndSearch` and `ForgetSearch`. The ledger has a job's request and snapshot, and no result |
| `Query`, `Answer` | `Layout`, so that writers stop fetching every commit; `Searches` |
| `Operation` | `Count`, for volumes; `Join`; `Sweep` |
| `Service` | `Relay`, which passes a record on inside a zone; `SearchJob` |
| A log record | Roles in its fields, and the version of their rules |

## What it may cost ingest

Indexing once and the plumbing must leave 0.7 of today's 31-44 CPU-ms a MB, and these parts may add 0.15, which is 4.6-6.6.

| Columns and their transposing, for 79% of the bytes | Roles | Columns of values | Links, classes, words | Sum |
|---|---|---|---|---|
| 2.7 | 1.5 at most | 0.5 | 0.5 (*guess*) | 5.2 |

A column's job reads 5.5% of the input and the transposing 13%, which is 0.22 GB/s at full size. Stacking spares about 0.1 of today's 0.2, so the goal of 0.3 is near. If it is missed, the stack's job makes the column from the lists that it is copying.

## The order of work

1. The commit of numbers, and the footer's list of parts with `secret`.
2. Side by side, since they share no table:
   - `slots` in today's merge, and straight after it `classes`, by key alone until there are roles. All that follows reads them, and a search in a field now depends on holders that are not cached.
   - Columns and volumes in the index, with the prototype's map until `slots` is there; then links.
   - Volumes in the ledger, the jobs and the read path. The rig's volumes, whose aliases need their own secrets.
   - The lexicon, and the stacking of text and lists; then of slots; then blanking.
   - Roles in the writer.
3. `columns`; then `words` and `noise`; then the joins.
