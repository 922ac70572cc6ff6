# Bug 152: `accept-loss` believed the end of a deposed leader's log

**Found by** a model, from reading, and reproduced in the simulation.

**How it showed.** A leader was cut off, logged some commands alone, and was the only voter to survive. Spans that its successor had acknowledged were missing or outranked, though all their holders had them.

**Cause.** A group goes on from the whole of the best log, since any of it may be committed. But the search for strays also took all of it for fact.

| That end had | So |
|---|---|
| The closing of an extent | Its later batches were no strays |
| The opening of an extent | Neither were those of extents with lower numbers, which were taken for sealed |
| The commit of a request that failed | It had a number that the real history had used for another, and outranked a later version |

**Fix** (`node/rescue/look.rs`, `ledger/strays.rs`). Only the last state that is known to be committed, the log's or the checkpoint's, says which extents took no more commits. The batches that only the end lists get their
[places](bug-149-timed-out-version-after-a-loss.md) like strays, and a stray that comes after all its rivals among them replaces those.

**Cost.** `accept-loss` may save a few more failed requests, of extents that were really closed in the last seconds.

**Tests.** `what_only_a_deposed_leader_has_logged_hides_and_outranks_nothing` in the simulation's `losses/versions.rs`, and that of `ledger/strays.rs`.
