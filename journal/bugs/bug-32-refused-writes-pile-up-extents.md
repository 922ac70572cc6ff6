# Bug 32: Refused writes piled up extents until memory ran out

**Found by** a model tester, on real processes. With the bucket down and the journals full, 100 clients that each sent one tiny span a second took
all three nodes from 114 MiB to 2,200 MiB in 100 s, at a limit of 1 GiB.

**Cause.** A write without a majority retired its extent, and tried two on each of up to four writers. Empty extents don't count toward a team's 24.
Each got a seal, which took a view with all extents and jobs so far, and then waited for a bucket that it did not need. So memory grew with the square of the refusals.

**Fix.**

- A seal of an extent in which no span stands skips the bucket, and ends at once (`cluster/src/worker/outage.rs`).
- Any other job that waits half a second for the bucket lets go of its view.
- After two extents in a row have failed at their first batch, for whatever cause, a lane opens one in each half second and refuses the writes in
  between (`write/setbacks.rs`). Otherwise the ledger's log would grow into its reserve.
- A relative: a team at its 24 extents still wrote every request to the journals before the ledger refused it. Other teams' records keep those files, so this could
  fill the disks. A gateway asks for advice after each refusal, and that query now refuses too.

**Turned down.** The tester proposed to drop an empty extent as it is closed, and to bound `Open`. Both change what released commands do on replay, and neither
is needed once nothing waits.

**Cost.** After the holders' majority returns, a writer may go on refusing for half a second. No format changes.

**Tests.** In the simulation's `scenarios/outages.rs`: `refused_writes_leave_no_extents_behind_whatever_keeps_the_majority_away`, in which 1,586 extents waited
before and one does now, and `a_team_at_its_limit_of_extents_adds_nothing_to_the_journals`.
