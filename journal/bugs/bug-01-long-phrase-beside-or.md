# Bug 1: A page misjudged a long phrase beside `OR` or `NOT`

Found by a model tester. Another found that it also lost traces when paging by trace, oldest first.

## How it showed

`timeout OR "<20 words>"` with a `status` filter missed 18 of its first 20 hits. With `NOT` it listed spans that hold the phrase, and
`TRACE` totals were too low. It took a source of a few thousand spans, and no fault.

## Cause

Each set of rows was numbered from the first row of its own wave. A page cuts its wave down to the newest rows, and the guards of a long
phrase were then looked up for the cut wave. Their set was combined word by word with that of the whole wave, so it ruled out the wrong rows.

No test met this, because the cut and the guards each need more rows than the tests against the oracle had.

## Fix

A row now has one number, its source's. `RowSet` (`index/src/search/slots.rs`) keeps its own start private and is combined by absolute
words, and origins are another variant of `Slot`, not numbers past the last row. The first fix only passed the wave's start along, which left the mistake possible.

Over seventy sizes that choose between paths are now a `Threshold`, which a test can shrink. `paths` in the tests of `index` draws new values for
each corpus and each search, and compares tails, seals and merges with brute force, cold and warm. 800 corpora with 96,000 searches showed no other wrong answer.
Directories had their own way to pass for long. Their seeded test now also damages one before each merge, and reads it in parts and through guides.

## Cost

Reading a threshold takes a look at a thread-local. The counts of rounds and requests in `rounds` are unchanged; CPU time was not measured.

## Test

`narrowing::a_page_that_is_cut_down_to_the_newest_rows_keeps_the_matches_of_a_long_phrase`. With the guards shifted as they were,
`paths::every_path_matches_the_oracle` fails too.
