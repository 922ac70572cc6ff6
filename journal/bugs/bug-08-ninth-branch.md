# Bug 8: The ninth branch of an `OR` of an alias lost hits

Found by a model tester.

## How it showed

`@output:failed` found a message with `ESC[ESC[31mfailed`, and so did an `OR` of eight branches. With nine it was missed, and listed under `NOT`.

## Cause

Over eight phrases of one alias are tested together, and a list of the value's words first says which are worth a look. That list came from decoding
text that was decoded already. The second pass took what was left of the cut colour code, `ESC[f`, for a whole one.

## Fix

The words come from the splitter that matches a single phrase, which decodes nothing.

## Cost

None.

## Test

`phrases_that_are_joined_accept_just_what_one_of_them_does` in `spans/tests/query.rs`, on random text with cut codes and escapes.
