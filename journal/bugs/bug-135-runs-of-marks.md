# Bug 135: A run of combining marks took a node past its memory limit

Found by a model tester.

## How it showed

A node of 1 GiB passed its limit while it normalised a span with about 66 MB of combining marks. The script was lost. With U+0344, which decomposes into two marks, such a span took an empty node to 756 MiB.
The cache gives up only 410 MiB for indexing it.

## Cause

ICU's normaliser holds all the marks that follow a letter, at four bytes each, and sorts them. It does so to check for NFC too.

## Fix

For a stretch of 4 KiB or more, the normaliser sees only the first four marks of each combining class, since no others can join the letter. The rest go straight to their places in the result, by a counting
sort (`spans/src/text/normal.rs`). The result is exactly NFC, so no match changes. Cutting the stretch, as stream-safe text does, would have changed what its prefix matches.

## Cost

A run that is not in NFC gets a buffer of its own, where one was reused.

## Tests

`a_giant_run_of_combining_marks_keeps_a_node_within_its_memory` in `faults/test_large_inputs.py`. `normal::tests` compares with ICU, and checks every character for what the method assumes.
