# Groups as bytes

A group cost about 1 µs: its key became a text, entered a tree, and was encoded, decoded and entered another tree at each hop. A count of distinct values made a group of each value.

| Change | Where |
|---|---|
| A batch is grouped by the numbers that stand for its keys. Text is made once for each group | `index/src/search/measure/members.rs` |
| A page of groups is one string of bytes from its source to the table. Pages are appended and merged, and only equal keys are decoded | `index/src/groups/page.rs` |
| `distinct` and `traces` are sets of 128-bit digests in their group | `index/src/groups/group.rs`, `cluster/src/read/memory/distinct.rs` |
| A table keeps its best rows as it goes. Past 16,384 rows of `offset` it sorts on disk | `cluster/src/read/totals/table.rs` |

In format 6 a page is sent in its old form (`earlier/groups.rs`), and distinct values stay keys.
[Conditions on measures](having.md) says how likely two digests are to be equal.
