# Bug 85: Giant tails failed other teams' searches and writes

The docs admitted it, and a model tester repeated it.

## How it showed

Six teams sent spans of 20 MB of random ids, and a node was killed. Quiet teams' searches got 503s and waited over 5 s.

## Cause

A replay took one of two turns, in order of arrival. It kept that while it waited for the turn for giant texts, and for room among the tails. With the memory full of giants, even the smallest replay waited a second for room.

## Fix

Small, usual and giant replays have turns of their own (`cluster/src/tails/replays.rs`). The size is first judged by the journal, and then by what each record says of its text, before it is unpacked.
Only a team with more than its share of the tails waits for room, and it holds no turn meanwhile.

The tester also saw giant tails rebuilt several times before their seal. That is left: keeping them would make the next giant request of a quiet cluster wait for the seal.

## A second cause

The test passed with that fix in one full run of CI. In the next a quiet team waited 19.6 s.

Every write waited while all tails together were past their ceiling, which is 195 MB at 1 GiB. The tail of such a span takes 97 MB, and a seal has it in use until its uploads have ended. So two giant seals
got all teams' writes refused for as long as the store took. On one node with a store that takes 2 s, a quiet team's writes got 503s for 13 s in a row. In three runs of the test's load on busy cores, quiet teams waited 3.5 to 8.5 s, and the longest of those waits were such writes.

Now a team with less than an equal share goes on while the tails that writes have filled are within the budget. Giant ones, and those that only their readers keep, don't count there (`Tails::is_bystander`).
If the node is short of memory as a whole, the team must stay within a quarter of its share.

The run of CI kept no logs, so that this was its cause is likely but not proved. Its store shared one core with the clients, and the disk with all other tests.

## Leads that were not this bug

| Lead | What showed |
|---|---|
| 503s for spans of 40 MB through a gateway | None in 120 requests of 20 to 60 MB, on this build or on `9941ae1` |
| 503s for four spans of 66 MB of U+0344 at once | Three of four are refused after 2 s with a hint, since giant texts are indexed one at a time. `9941ae1` refused two |
| Waits of up to 4 s on cores that other programs kept busy | Most were in the test's own client. Others, of up to 2.3 s, were for the CPU pool, whose threads of low priority got little time while a crowd of teams waited. That is left |

## Cost

Giant tails are rebuilt one at a time, where one could be unpacked while another was indexed. Up to five replays run at once on a node of 1 GiB, two of them of 1 MiB of text at most.
Beside giant tails, the others may now take their whole budget, which comes out of the cache and of new requests' memory.

## Tests

`rebuilding_giant_tails_does_not_stall_other_teams` and `giant_seals_that_wait_for_the_store_stop_no_other_teams_writes` in `faults/test_fairness.py`, and the unit tests of `tails`.
