# Bug 2: `sum` and `count_by` dropped matches of a long phrase

Found by a model tester.

## How it showed

A pasted sentence, which 200 new spans held and 6,000 older ones nearly did, got a total of 200, a sum of 0 and no counts.

## Cause

Matches wait to have their fields read together. They were taken in when enough waited, or when their batch was the last. If narrowing then ruled out
all further rows, the walk ended with a batch that had not looked like the last.

## Fix

A walk takes in what waits when its wave ends, however that ends. It also fails, and gives no answer, if a match or a row that it needs still
waits at its end (`Walk::finish`), or if a row that it has settled is still unsure (`Findings::matching`).

The first version of the seeded test `paths` missed this bug when the fix was taken out. Its rare sentences were scattered over all times, so a match
always came after the narrowing. Half of its corpora now change their sentences in strict phases, and it asks most about the newest.

## Cost

None.

## Test

`narrowing::sums_take_in_the_first_matches_when_all_other_rows_are_ruled_out`. Without the fix and the check at the end,
`paths::every_path_matches_the_oracle` fails too.
