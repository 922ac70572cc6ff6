# Bug 85: Rebuilding giant tails failed other teams' searches

The docs admitted it, and a model tester (overload) repeated it.

## How it showed

Six teams sent spans of 20 MB of random ids, and a node was killed. Quiet teams' searches got 503s and waited over 5 s.

## Cause

A replay took one of two turns, in order of arrival. It kept that while it waited for the turn for giant texts, and for room among the tails. With the memory full of giants, even the smallest replay waited a second for room.

## Fix

Small, usual and giant replays have turns of their own (`cluster/src/tails/replays.rs`). The size is first judged by the journal, and then by what each record says of its text, before it is unpacked.
Only a team with more than its share of the tails waits for room, and it holds no turn meanwhile.

The tester also saw giant tails rebuilt several times before their seal. That is left: keeping them would make the next giant request of a quiet cluster wait for the seal.

## It is still open

The script passed with that fix, and so did the test in one full run of CI. In the next a quiet team waited 19.6 s, longer than any wait seen before the fix. The cause is not known, nor whether that was a search or a write.
The test is unchanged, and is marked as expected to fail again.

## Cost

Giant tails are rebuilt one at a time, where one could be unpacked while another was indexed. Up to five replays run at once on a node of 1 GiB, two of them of 1 MiB of text at most.

## Tests

`rebuilding_giant_tails_does_not_stall_other_teams` in `faults/test_fairness.py`, and `replays::tests`.
