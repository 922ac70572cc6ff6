# Numbers by field

## The problem

A number's term was its value alone, so a comparison read the positions of every field's numbers in its range, and only the holders told the fields apart.
Beside a field of long arrays, a comparison went from under 1 ms to 607.

## The options

| | For | Against |
|---|---|---|
| Index only the first 16 integers of an array, as for doubles | A few lines | Searches of that field read whole spans, and other fields' scalars are still read |
| A table of (field, number, row) in each segment | Needs no holders | Tails gain nothing, an array is stored again for each span that repeats it, and a merge can't make it for format 2 |
| **A hash of the field in the term** | Tails, seals and merges need nothing new | Equal numbers of different fields no longer share a piece |

A piece of numbers starts with 12 bits of its field's name, which its keys take on. A search looks in the range of each selected field, and in the old one, so pieces
of both kinds can lie in one segment. In the test, with 200,000 numbers in another field, a comparison reads under 20 KB where all the numbers take over 1 MB.

- **One field in 4,096 shares another's tag**, and then costs what all did before.
- **Whole doubles have no tag.** A directory knows no fields' names, so for `@session:=12345` it can't know the tags. It finds an integer by its digits and a
  whole double by its plain key. An alias that equals a fraction is the one search that directories no longer prune.
- Tags that followed the aliases would have kept that too, but adding a key to an alias would then lose matches in stored data.
- Numbers that were saved in format 2 keep their plain keys through every merge.
