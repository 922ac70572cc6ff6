# Bug 396: a SIGTERM soon after a start lost the clean stop

**Found by** a model tester, on real processes.

**How it showed.** With one of three nodes off, another was started and stopped 0.8 s later, with status 0 and no warning. The two then waited for the third for good.

**Cause.** The start had spent the token, or was doing so, but the groups take it up only in their next round of recovery. The stop found nothing to record, and said nothing.

**Fix.** A stop first finishes the spend, under the same mark (`ledger_client/clean_stop.rs`). What no member has taken up goes into the new token, unless the process has claimed another tenure (`mesh/src/raft/parting.rs`).
The next start compares the files, as for any token. The node warns if the token lacks any group that it hosts.

**Cost.** A node that was started and is stopped within one outage of the bucket takes up to 1.5 s longer to end.

**Test.** `a_stop_is_clean_however_soon_after_the_start_it_comes` in the simulation's `losses/old_disks/clean_stops.rs`.
