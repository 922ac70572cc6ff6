# Bug 107: `read_value` denied a snippet's own words

Found by a model tester.

## How it showed

A snippet had "an Müller", from JSON after a prefix. With `decode`, `find` said that this was not in the value.

## Cause

`decode` made only the first reading, and the snippet was of the second.

## Fix

A `find` from the start tries the second reading if the first lacks the text, and the cursor stays in it.

## Cost

A text that is absent costs two decodings.

## Test

`mcp::the_words_of_a_snippet_are_found_in_either_reading` in the contract tests.
