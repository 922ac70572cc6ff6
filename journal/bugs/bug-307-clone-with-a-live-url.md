# Bug 307: a clone whose list kept one live URL deleted the live cluster's segments

**Found by** a model tester, on real processes.

**How it showed.** `restore` took a copy of the first bucket with the original second one, while the original cluster ran. The clone's sweep deleted flushed spans of 4 to 7 of 12 teams.

**Cause.** A copy has the same ids as its original. The deed, the roll call and the checkpoints were only at the first endpoint.

**Fix.** Each state of the original cluster now shows at the other endpoints, to `restore` and `accept-loss` alike.

| The original | What happens |
|---|---|
| runs | It answers the roll call, which stands at every endpoint |
| has stored segments there since the copy | That endpoint has the number of a later checkpoint, and the command refuses (`bucket/progress.rs`) |
| neither | This can't be told from a move of the first bucket. The command leaves its mark at every endpoint, and the original refuses to start or stops saving |

A backup notes the number of its last run at the other endpoints, and refuses a first one that lacks it.

The first fix had two gaps. `--without-damaged` switched the second check off, which now takes `--unshared`. And an undo deleted the mark, where it now puts the earlier one back.

**Test.** `faults/test_mixed_lists.py`, and `no_backup_goes_to_an_old_copy_of_a_first_url_beside_the_original_second` in the simulation.

**Cost.** With several URLs, two more reads of each in a round, and one more write for each that a checkpoint has new objects at. Copies that were taken while the cluster ran may need `--unshared`.

**Left.** Nodes of 0.3.0 answer and write only at the first endpoint. A backup to a list that mixes a backup and its plain copy is noticed only once either has had a run since the copy. Until then the two are equal byte for byte, so no check could tell that list from one in which a bucket has moved. A group with no checkpoint at all at the first endpoint counts as damaged, and not as a sign of a mixed list.

**What is left** shows in the test that is expected to fail in the simulation's `restores/records.rs`.
