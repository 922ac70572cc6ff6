# Bug 542: A large resend of other spans got a slow update refused

**Found by** a model tester, on real processes. The fix of [bug 469](bug-469-cut-off-gateway.md) caused it, and no release has it.

**How it showed.** An update takes 4 s to upload, while another sender resends 2,000 other spans each second. Every try gets a 503.

**Cause.** The ledger forgets within 2 s which spans a large resend had, and those of a small one after a seal. It then overtakes every update that has not seen it. That used to cost one more proposal, and the horizon made it final.

**Fix** (`write/timeline/line.rs`). Voters remember the hashes of resent spans for three minutes, outside the replicated state. They [judge a slow request by its own spans](bug-544-waiting-in-line-lets-a-write.md).

**Cost.** A hash of each resent span as it is committed, and up to about 13 MB on a voter.

**Left.** A voter keeps 262,144 spans, and then forgets the older half of the team that has most. An update of that team which has been under way since then is still refused, as a test in `line.rs` shows.

**Tests.** `a_slow_update_is_refused_for_…` in the simulation, and `faults/scripts/unrelated_resend_refuses_a_slow_update.py`.
