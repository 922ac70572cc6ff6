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

**Third fix.** The loser was still gone if the winner's holders were lost only after that seal. Copying all losers at every seal would have made any team that retries pay, since a commit's marks don't tell a loser from an exact resend.
But the ledger knows each unsealed copy that stands. So the seal asks it (`Query::EndsElsewhere`), and copies just the losers that a later end in another extent has beaten. A restore from between the two seals brings them back too.

**Cost.** A query in format 6. A seal with losers or resends reads their records again, if the team has another extent. One that copies any takes an upload longer, and the team's requests then need receipts until the winner's extent is sealed.

**Left.** Release 0.3.0 can't answer that query, so the third fix needs the raise. Nor is it answered while a team is being repaired after a loss.

**Tests.** `losses/losers.rs` in the simulation, and the three `test_a_version_that_lost_…` in `faults/test_left_behind.py`. `faults/scripts/loser_is_dropped_at_its_seal_in_format_5.py` is expected to fail.
