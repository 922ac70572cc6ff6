# Bug 461: a second rescue dropped updates and removals

**Found by** a model tester, on real processes. The fix of bug 318 caused it, and no release has it.

**How it showed.** The recipe for moving unsealed spans was run twice. What the old nodes had changed in between was left out, with exit status 0.

**Cause.** `--keep since-restore` took the first run's copies for the new cluster's own. Nothing that was stored said who had sent a copy.

**Failed attempt.** The recipe appended to its file, and a copy that equalled one in the file counted as imported. That needed the old file, and caused [bug 493](bug-493-import-replaces-the-teams-copy.md).

**Fix** (`ledger/rescued.rs`). A commit says whether it is a rescue's, and the team's settings list those sequence numbers until the next restore or loss. A rescue keeps only copies with other numbers.
A late try could now undo a later run, so it names a revision too.

**Not taken.** A list beside the file, or in the bucket, is written after the commit, so a lost reply leaves a gap. A hidden annotation in the same commit would fit format 5, but 0.3.0 would export it, and no search gives its number.

**Cost.** Two fields in format 6, and 16 bytes for each run of such commits. A repeated rescue makes a few more searches for each 1,024 spans that it meets again.

**Left.** Until the format is raised nothing is listed, and the bug stays. The manual says to rescue once there. Only a commit can say whose it is without a gap, and in format 5 it must leave exactly the state that 0.3.0 would.
That state has no field that tells a rescue's copy from a client's with the same content, and a snapshot drops whatever else a voter has noted. Past 16,384 runs, or about 64 GiB of one team with other writes between all requests, the oldest are forgotten.

**Tests.** `test_a_repeated_rescue_…` in `faults/test_rescue.py`. The one in `faults/test_format_5.py` is expected to fail.

`test_a_rescue_keeps_what_clients_sent_before_a_loss_…` shows what is left, and is expected to fail.
