# Extracted values

## The problem

"Which errors do tools return, and how often?" asks for a count by a part of a value. `@field~"pattern"` gives that part. The goal was 1.5 times the cost of a count with the same pattern.
Putting each matching value together would cost what patterns did before [sweeps](sweeps.md), 20 to 100 times that.

## What was built

- **The sweep itself extracts.** A piece whose matches can't reach a cut has the same values wherever it stands, so its keys are noted once. The holders of spots are found as for a count,
  and only their recipes are read.
- **A doubt is read with a margin,** once for all values that share that region. If a match may reach the region's ends, or two regions share a piece, the whole value is read.
- **Computed fields, paths and the `fields` of hits** are read from the span, after the pattern's guard has narrowed the rows.
- **A group's place** follows from lengths if all around it has a fixed length, as in `(\w+Error): `. Otherwise an automaton with groups follows the match again. That of `regex` can't pause, so this one is our own.
- **It is a `Fields` with a path,** so every place that takes a field takes it, and no message of format 6 changed.

## Figures

CPU-ms on 1.3 GB of real traces (40,822 spans), through HTTP on one node, in a `quick` build on a busy machine. Each is one run, from before the rule below was changed, which reads more values whole.

| pattern | matching spans | count | count by its values |
|---|---|---|---|
| `AKIA[0-9A-Z]{16}` | 0 | 127 | 115 |
| `CVE-\d{4}-\d+` | 0 | 127 | 143 |
| `(\w+Error): ` in `@output` | 1,480 | 171 | 188 |
| `(\w+Error): ` | 13,207 | 143 | 268 |

So the goal is met unless much of the team matches. In `@said.user` that pattern has no guard, so every call is read: the count and the table together had not ended after about a minute.

## A wrong guess

A value's second reading is stored as a further value, whose *twin* pieces are not swept. It can so lack a doubt of the first reading, and give a match that starts too late.
The first rule took a value for such a one if its spots were at the positions of those before it. But one text may be stored at several positions, and the test against a scan found a wrong count.
Now any value that follows one with a doubt in the same field is read whole, and dropped if it has a twin.

## Left

- A search with the same pattern in its query sweeps twice.
- `@span.team~"..."` is refused, since no source knows the team's name.
