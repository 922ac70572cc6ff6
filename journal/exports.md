# Exports

`export` asked for one trace at a time, and each request had its own barrier, plan and reads. With the store at 30-100 ms, 36,000 small traces took 33 s. In batches they took 1.5 s, and their import 1.4 s.

A batch's spans come in one order of time, as the reader of a trace gives them, and the command sorts them into traces in a temporary file. Sorting on the node would have held a batch in its memory.
Batches grow to 24 MiB or 2,000 traces. Directories rule segments out for only 64 ids, so a team with many segments gets batches of that size.

With 550 MiB of real and generated traces, export took 1.2-5.7 s and import 1.1-5.7 s, in nine pairs on an overloaded machine. Export was never the quicker: 7% slower at the median, and 60% at worst.
Three times as many requests at once gained nothing. What binds was not found.

## Tables

Rows are a search's hits with `fields`, so they have computed fields and annotations, and are of one snapshot. Hits cut long texts, and for those the command reads the spans.
Attributes have no schema, so the rows wait in a file until each column's type is known. The `parquet` crate is used without Arrow.
