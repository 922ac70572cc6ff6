# Bug 656: A follower got spans twice that were sent once

**Found by** a model tester, on real processes. The first fix of [bug 407](bug-407-saved-update-is-refused.md) caused it, and no release has it.

**How it showed.** A request has a new span and an update, and its writer is paused between the commit and the receipt. The client gets one 200, and a follower gets the new span twice. It showed in 4 of 4 runs.

**Cause.** The gateway wrote and committed the request again, so each span got a second sequence number.

**Fix** (`write/gateway.rs`). A committed request is never written again, which reopens bug 407. Its file has the attempt to mend both.

**Tests.** `an_update_whose_writer_dies_…_is_committed_once_…` in the simulation, and `faults/scripts/follower_gets_a_span_twice_as_a_writer_pauses.py`, which fails without the fix.
