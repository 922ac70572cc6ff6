# Bug 112: a tear taken for damage, and rot for a tear

**Found by** a model tester: the first on a real process, the second by reading.

**How it showed.** A torn last frame of a ledger's log held a trace id that looked like an empty frame. The log counted as damaged, and a single node needed `accept-loss`.
The other way round, a flipped bit in a single node's last frame read as a tear, and an acknowledged command was dropped in silence.

**Cause.** The only sign of damage is a good frame after a bad one. It was looked for inside the bad frame too, and the last frame had none after it.

**Fix** (`mesh/src/raft/format.rs`). A header's checksum is mixed with its file and offset, and the search skips the body of a frame whose header is sound, which also helps logs of earlier formats.
A lone voter follows each synced frame with an empty one before it acknowledges. Rot then stops the node with an error, as it does anywhere else in its log.

**Not built.** Telling a tear by its zeros, since a disk may tear into anything. Writing the empty frame after the acknowledgment, which leaves a gap.

**What it can't see.** Damage that takes the last frame and the empty one together looks like a disk that was rolled back, which a lone voter can't notice. With several voters, the survey covers both.

**Cost.** A group with one voter syncs twice for each group commit. The log's format changed, within version 4.

**Tests.** `rot_in_a_lone_voters_last_command_is_not_taken_for_a_tear` and `a_frame_inside_a_torn_one_is_not_taken_for_damage`, in `raft::tests::storage`.
