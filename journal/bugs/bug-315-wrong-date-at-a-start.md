# Bug 315: A wrong date for ten seconds at a start erased spans

**Found by** a model tester, on real processes.

**How it showed.** Nodes and store shared a clock that was 40 days ahead for the first 10 s. All spans were hidden, and their segment was deleted after the date was right again.

**Cause.** [Nothing tells that from a long stop](bug-93-expired-during-a-stop.md), so the cutoff caught up. But that argument shows only that the spans must be hidden. They were also dropped at once, and a cutoff that went back left them hidden.

**Fix** (`ledger/probation.rs`). A cutoff that advances by over a minute at once is *on probation*. What it passes stays in storage for as long as any expired span may: a quarter of the retention, from a minute to a day.
That counts only while the clocks bear the date out, [also across a stop](bug-479-short-runs-keep-expired-spans.md). If most of them and the bucket's go back meanwhile, the leader takes that error off the team's cutoffs.

- Taking off the error, in place of restoring the old cutoffs, keeps hidden what did expire in the stop, also if the retention was changed under the wrong date.
- The bucket must agree, so that the nodes' clocks alone bring nothing back after a real stop.
- A span that is rejected meanwhile gets a mark, and so does a hidden copy that a resend replaces. Otherwise both would show later.

**What stays.** A date that is wrong for all of the probation still erases. If the retention is made longer under the wrong date, a resend replaces its hidden copy even if that ends later.

**Cost.** Format 6, without which the fix does nothing. What expires in a stop leaves the bucket up to a day after the next start.

**Tests.** The simulation's `retention/probation.rs`.

**What is left** shows in the test that is expected to fail in the simulation's `retention/open.rs`.
