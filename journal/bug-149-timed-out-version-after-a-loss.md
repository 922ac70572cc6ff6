# Bug 149: `accept-loss` put a timed-out version over an acknowledged one

**Found by** a model tester, on real processes.

**How it showed.** Version 1 of a span timed out, and version 2 with the same end was acknowledged. After a power cut and the loss of one disk of three, `accept-loss` brought version 1 back for good.

**Cause.** What a [stray](bug-102-holders-spans-dropped.md) had seen was guessed from the commits of its extent's earlier batches, but batches don't commit in order. Nothing ordered the batches of two extents either.

**Fix** (`ledger/notes.rs`). Each log record ends with a note of its request, which has the sequence number that its commit is first proposed with. A request that is overtaken, and commits with a later number,
writes a batch with only that number before it is acknowledged. So a stray is settled by the same number as its commit was.

| Related mistake | Now |
|---|---|
| Strays of several writers went by their extents' numbers | They go by what they had seen, which is exact for acknowledged requests. Ties go by the gateways' clocks |
| A second loss kept only the first list of an extent that had stayed open | A loss closes every extent of its group |
| A second loss turned the order of strays that were being saved again upside down | Their notes keep their turns |
| Records of released formats have no note | The guess stays, but never reaches a commit of a later batch |

**Not taken.** Dropping all strays if most voters survive: an old disk looks whole, and the holders are then all that has the spans. Reading the ledger before each write: a round trip for every request.

**Still open.** A request that failed has no commit to order it by.

- If its lost seconds also have a later, acknowledged version at another writer, and that one's gateway knew of fewer commits, the failed one stands.
- A failed request may replace a version that was sent again, unchanged, after it. Checkpoints would have to list such resends. `faults/test_accept_loss.py` has a test that is expected to fail.
- If a request commits and still fails, and its retry goes through a gateway that is behind, both may yield to the version before.

**Cost.** About 35 bytes in each log record, in format 4. An update of equal end that is overtaken waits for one more write to the journals. `accept-loss` reads the unlisted records once more.

**Tests.** In the simulation's `losses/strays.rs`, `a_request_that_was_given_up_…`, `the_last_acknowledged_version_stands_…` and `a_second_loss_keeps_…`; and those of `ledger/notes.rs`.
