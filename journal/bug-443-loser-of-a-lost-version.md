# Bug 443: `accept-loss` dropped a held version that had lost to a lost one

A model tester found it. A span's running version was acknowledged after its finished one, in another extent. All holders of the finished one were lost. Afterwards the span was in no search and no list.

**Cause.** A copy that loses at its commit is void, or has a mark that names only itself. Nothing says what it lost to, so the repair could not bring it back, and a seal dropped it.

**Fix.** When a team gives up batches, `accept-loss` copies all its unsealed losers to the lost and found as unproven (`found/committed.rs`). Those whose winners remain lose again in the replay.
No record or command changed, so it works before the raise.
A mark that names the winner was considered and not tried: segments and the check for duplicates both take the copy that was saved last for the one that stands.

**Cost.** An exact resend of a version that was replaced since may be listed as a conflict.

**Failed attempt.** A seal of an extent with losers waited while no holder of another extent answered. One resend then kept unrelated spans out of the bucket, and a second fault lost them (bug 483). That was undone.

**Second fix.** A loser was still gone if its extent was sealed before `accept-loss`, which is the usual case. Now a seal with losers asks the holders of the team's other extents. If [most of those](bug-534-seal-trusts-a-rotten-winner.md) don't vouch for one,
it copies its losers to the lost and found as replayed and cleared (`worker/losers.rs`). Giving up a batch makes them due, and otherwise they leave with the last seal. That uses only commands of 0.3.0.
Until then each of the team's requests costs a receipt, and the copy may have spans that arrived for a deleted trace.

**Left.** If most of the winner's holders are lost only after that seal, no node holds the loser any more, and it is gone. The report of `accept-loss` counts the winner's batch as given up.
Copying the losers at every seal would close that, and was weighed but not built. The ledger does not tell a loser from an exact resend, so any team that retries would pay an upload for each seal and a receipt for each request, and its deletions would wait for those copies.

**Test.** `test_a_version_that_lost_to_a_lost_one_stands_if_it_is_not_sealed` in `faults/test_left_behind.py`. Its bucket refuses seals. `test_a_version_that_lost_to_a_lost_one_stands` lets them through. `…_if_the_winner_is_lost_after_its_seal` is expected to fail.
