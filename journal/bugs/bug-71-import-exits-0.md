# Bug 71: `import` exited with 0 though spans were lost

Found by a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| A block of zeros joined two lines, and spliced one span's text onto another's | Strings could hold raw zeros, and zeros between documents were filler | Zeros end a document, and are damage anywhere but at the start of the file. So are seven empty records in a row, which could hide a span |
| `import FILE 2>&1 \| head` hid bad lines | A closed output counted as success before the status was decided | `terminal::report` goes on without a reader. `accept-loss` and `restore` without `--yes` had the same mistake |
| An object with spans and logs lost one of them | Each document was read as one signal | The reader says that the other is there, and it is read too |
| An array that was cut between elements passed | Brackets were filler | They are counted |

Only the first 20 problems were named. Now all are.

Zeros at the start of a file are still no error, since the Collector leaves them when its file is truncated. Zeros that lie wholly inside a string of
protobuf can't be told from content.

## Cost

Files with leading zeros that were joined with `cat` now give exit status 1, with all their spans saved.

## Tests

`faults/test_import.py`, and `zeros_and_an_array_that_is_not_closed_are_damage` in `cli/import/file.rs`.
