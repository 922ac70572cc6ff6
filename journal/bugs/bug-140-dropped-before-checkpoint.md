# Bug 140: Holders dropped an extent whose seal no checkpoint had

Found by a model tester.

## How it showed

The ledger's nodes were lost while teams were being sealed. After `accept-loss`, up to 5 of 20 teams had none of their spans, though every holder had survived.
After a restore, such spans could be rescued for only 30 s.

## Cause

Holders dropped an extent 3 to 6 s after the ledger said that it was sealed. Checkpoints come every 5 s, and a segment that none lists is garbage after a loss.

## Fix

The tail goes as before. The journal keeps the records until a voter has stored a checkpoint with the seal (`upkeep/journals.rs`). Listing the bucket from every holder would have needed no new call, but a thousand nodes would list it thousands of times a second.

Records stay up to 6 s longer, and for as long as checkpoints fail. Each holder makes one more small call to each voter of a group that has sealed something of its.

## Test

`holders_keep_an_extent_until_a_checkpoint_has_its_seal` in the simulation.
