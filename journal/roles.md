# Roles: the writer applies the aliases' rules

## The problem

`content` is input in one event and output in the next, and a tool call lies inside an answer's JSON. So `@input`, `@output` and `@tool` read every span that might match in such a field. `@output:"the error"`, counted at 0.5 TB, failed after 60 s.

## The options

| | For | Against |
|---|---|---|
| A field is a key with a role, and the cutter ends a piece where the role changes, as [planned](format-7.md) | Nothing is stored twice | A key has several numbers, in columns, measures, directories and tails. A run's context would cross into another role, so a phrase could start outside a call. Other cuts share less text |
| **What an alias takes is indexed again, in a field that no span has** | It is what an inspection picks, by the same code. Nothing that knows keys changes | More runs; a call's members may be new text |

We took the second (`spans/src/query/roles.rs`, `index/src/tail/prepare/roles.rs`). A whole value is the same pieces under another field. A member of a call is a value of its own, and mostly the very text that the tool's span has too.
Such values are only searched, as second readings are. An alias's selection gains those fields, so phrases, `=`, comparisons, patterns and columns all work on them unchanged.

- **A member must add no match to a plain search.** So the writer checks that its tokens are in its value's, in each reading, and that it decodes alone as it does there.
- **A span whose roles are not all added gets a mark for each such role,** and only marked spans are read. That is for a member that fails the check, calls in over 256 KiB of JSON, or more values than a span's or a tail's share.
- **A source has roles only if all its spans do,** by the same version of the rules. A merge with an older segment has none, and is searched as before.
- The fields' names start with U+FFFF and U+0000. A key that is sent with that start is stored after a further mark, so it is never taken for a role.

## What it gains and costs

One segment of 3 GB of generated traces, with [slots](slots.md) in both. Totals and hits were the same.

| A common phrase: rounds; KB; CPU-ms | without roles | with them | plain |
|---|---|---|---|
| top 20 in `@output` | 5.2; 1,358; 11 | 2.0; 442; 1.5 | 2.0; 225; 0.8 |
| top 20 in `@tool` | 6.1; 4,187; 53 | 2.0; 280; 1.1 | |
| count in `@output` | 18.6; 18,076; 204 | 1.0; 61; 1.4 | 0.1; 9; 0.05 |
| count in `@tool` | 47; 74,390; 820 | 1.0; 61; 1.5 | |
| a rare phrase's count in `@output` | 2.5; 119; 1.0 | 1.1; 40; 0.08 | 1.1; 40; 0.045 |

Through one node's HTTP API, on 2.6 GB of real traces, three counts in `@tool` took 67 rounds, 30 MB and 1,475 CPU-ms each before, and now 1.3 ms from a warm cache. The earlier build had overflow checks, and the later none.

**The goal of three times a plain count holds for rare phrases, but not for common ones,** whose plain count is stored. See [what is left](slots.md#left).

Recipes, holders, the map and text grew by 0.01% of generated input, and by 0.07% of real traces. In a profile of indexing, sealing and one merge, the functions of roles had under 1% on generated traces and about 2% on real ones.
That leaves out the tokenizing for the check, and the further runs.

## Wrong guesses

- One mark for all roles, and a limit of 128 KiB on any JSON, left marked spans in the segment. Every search in an alias then took a second round for its guard, and a count in `@tool` 69 ms. Long JSON is now read in steps, and marked only if it has calls.
- Matching an alias's keys against a thousand field names took 0.3-0.7 ms in each segment, or twenty plain counts. Comparing the first bytes first took it to 0.03-0.1.

## Left

- `@said.KIND` and `@seen.KIND` can be further roles, with each entry as a member. A prompt in JSON would then have a run for each message, where it has one now. Their cost was not measured.
- A path, such as `@output->amount:>5`, and a count by `@tool` still read their spans.
