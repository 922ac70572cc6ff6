# Bug 96: The status counted deleted, expired and replaced spans

Seen by one model tester, and reproduced by another.

## How it showed

A team's `spans` was 200 where a search counted 100, and 1,000 for 967. With 100 spans that had been replaced twice, it rose to 300 when they expired.

## Cause

It was the copies in the ledger's records, less the marks. Those records don't know which rows a deletion or a cutoff hides, and an expired copy loses its mark before it leaves.

## Fix

The ledger says for each team whether that sum is in doubt. If so, the node counts at one snapshot (`read/standing.rs`). It takes the record's number for each source that no mark, deletion or cutoff touches, and
searches the others. Marks that name no copy, as after a loss, so count for nothing.

Keeping the number exact in the ledger was ruled out: a cutoff moves every second, through rows that only the segment knows.

## What stays

The status must answer when data is out of reach. So after 4 s, or half a second while the bucket is silent, the old sum stands in.

## Cost

For such a team, each status is a count of the touched sources. With a retention those are the segments at the cutoff, and after a deletion all, until it is buried.

## Tests

`the_status_counts_no_replaced_deleted_or_expired_span` in the simulation, and `status_counts_no_deleted_expired_or_replaced_spans` in `faults/`.
