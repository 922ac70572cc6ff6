# Bug 161: `accept-loss` saved writes that had got a 401, and part of a request

**Found by** a model tester, on real processes.

**How it showed.** After a power cut and the loss of one disk, 3 spans of a revoked key were searchable, and 246 of the 600 spans of a request that was under way.

**Cause.** A batch is written before its commit checks the key, and its record named neither key nor request. Every batch that the ledger did not list was saved again.

**Fix** (`ledger/notes.rs`, `node/rescue/look.rs`). A record's [note](bug-149-timed-out-version-after-a-loss.md) names its key, its request and which of how many parts it is. Checkpoints list revoked keys.

| A batch is dropped if | Why it was never acknowledged |
|---|---|
| The checkpoint has its key as revoked | An earlier commit would be listed, and a later one refused. The end of a log does not count, since its revocation may never have been committed |
| A part of its request is nowhere, and at most a minority of the possible holders is in doubt | A majority had each part. A node is in doubt if it is silent or has a new disk, unless it has another part of that request |

At first a node that had merely restarted was in doubt too. Three of 300 seeds of the random simulation then saved half a request, with only a minority of disks lost. In return, if more than a minority
has lost records, some of them to an old disk that nothing gives away, an acknowledged request that has lost a part is now dropped whole.

**What can't be mended.** Each of these looks, on all that remains, exactly like an acknowledged request, so it is saved:

- The key was revoked after the checkpoint, which takes a bucket that is down or a revocation that had not returned.
- Enough holders are lost to have had the missing part alone. A log that shows the request as staged proves nothing, since its lost end may have the commit.
- The record is of a released format.

**Cost.** 32 bytes in a checkpoint for each revoked key.

**Tests.** In the simulation's `losses/strays.rs`, `what_a_revoked_key_was_refused_is_not_saved` and `a_request_that_was_cut_short_is_not_saved_in_part`. `every_part_of_an_acknowledged_request_is_saved_again` guards the other side.
