# Bug 153: A second loss gave up strays that a remaining node still held

**Found by** a model, who saw 21 batches given up when two holders were lost just after `accept-loss`. It was reproduced in the simulation.

**Cause.** A stray is struck off once a majority has its new copy. If those two were then lost, the copy was given up, though the third node had the original.

**Fix** (`ledger/strays.rs`). The ledger keeps the list of all strays, and holders keep their records, until the new copies are sealed. A loss that takes one of those lists them all again. Saving a stray twice changes nothing.

**Cost.** The originals stay in the journals for up to `--seal-after` longer.

**Test.** `strays_are_saved_once_more_if_their_new_copies_are_lost` in the simulation's `losses/strays.rs`.
