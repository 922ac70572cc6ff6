# Losses that only a reply showed, or not even that

Model testers found these three by using the product as its senders do.

## Rejected spans

`partial_success` counted them, and Python's SDK never reads it. With a retention of an hour, a span that began two hours ago was lost while both sides reported success.

The gateway now counts them by team and by one of five causes (`Node::note_rejected`). The counts are in each node's memory, beside those of searches, and the status adds them up.
Counts in the ledger would outlast a restart, but a request with nothing valid commits nothing, so a broken sender would have cost a record for each request. The metrics keep the history.
Every cause's series starts at 0, since Prometheus sees no increase in a series that first appears at 2.

## Times in another unit

A span in microseconds is valid, and dated in January 1970. The reader warns if a start or an end is a date from 2015 to 2033 in seconds, milliseconds or microseconds (`spans/src/otlp/times.rs`).
Scaling it was rejected, since a span comes back as it was sent. Warning of every time in 1970 was too: simulations and tests count from zero. A request that has such times as well gets no warning.

## Deleting a trace that is not there

The command said "Deleted." for a mistyped id or another team's key, and the trace stayed. A 404 would be wrong: the id is still barred, and a repeated request must succeed.
So the reply says how many spans there were. They are counted first, by a search. A deletion [needs no bucket](bugs/bug-60-deletion-without-bucket.md), so it waits 2 s for that, or 0.5 s while the bucket is silent, and then says `null`.
Each deletion thus costs a search of one trace.
