# Bug 89: Text searches got 503s after the upgrade from 0.1.0

Admitted by the records, and reproduced by a model tester.

## How it showed

A lone search for a word got 503s until every segment that it reached had been indexed anew, which takes hours for a TB.

## Cause

A segment of format 1 with over 64 MiB of spans refused to be read through, to spare the rewriting.

## Fix

It is read through like any other, within the search's 60 s. The fair queues already keep a share for the rewriting.

Spans are read in groups whose size is guessed from their tokens. A group that does not fit in memory is now made smaller, where the search got a 400.

## Cost

Such searches take CPU from the rewriting, which is left a fifth at worst. One that needs over 60 s gets the 400 that says how to narrow it.

## Test

`text_is_searched_before_the_segments_of_the_first_release_are_rewritten` in `faults/test_upgrade.py`, and `a_large_version_1_segment_is_searched_by_its_words` in the index.
