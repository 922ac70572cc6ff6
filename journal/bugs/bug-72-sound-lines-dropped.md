# Bug 72: `import` dropped sound lines

Found by a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| Zeros and the rest of a line made 1,000 sound lines unreadable | Any bytes before `{"` passed for a record's length | The record must end where that length says |
| One cut line in snake_case took all later lines with it | Only two exact prefixes ended a broken document | It ends where the next text can't belong to it. All after its first line is read again, as is a request that starts inside that line |
| A span nested 25 deep lost its line | That fails a whole request | In a file it is rejected alone, at any depth |
| 400 lines that the API takes one by one saved nothing | Their batch passed the limit on repetition | A batch that gets a 400 or a 413 is sent in halves, in order |

The `variants` of three samples, 144 in all, showed no misreading.

## Cost

A batch that is too repetitive is uploaded again for each halving.

## Tests

`faults/test_import.py`. `a_cut_at_any_byte_is_named_and_spares_the_other_documents` in `cli/import/file.rs` cuts compact and pretty documents everywhere.
`round_trip::a_span_that_no_request_may_hold_is_named_and_spares_its_neighbours` has the limits.
