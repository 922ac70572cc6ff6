# Two seeds that failed at `077335c`

Seeds shift with every change of timing, so each cure was put behind a switch in a build of that commit, and the seed was run both ways.

## Seed 108: `accept-loss` undid an acknowledged update

A regression of the [lost and found](lost-and-found.md), and never released. One node of five was destroyed, the others restarted, and the operator accepted the loss.

**Cause.** An extent had been sealed into a segment at the end of the log. The settled state was from before that, and the ledger's unsecured seals lacked it, so its batches were taken for unlisted.
One had a receipt with sequence number 14. That made it proven, and it replaced a later version. Why the seal was not noted was not traced: the ledger notes none until a leader
has reported a checkpoint, and this cluster was 7 s old.

**Fix** (`found/sift.rs`). The one for a seal that made no segment: a receipt proves a version the latest only beyond the commits that the ledger has. The seed fails without it and passes with it.

**Wrong guess.** That the network had delivered a part twice, so that an uncommitted copy lay beside its request's receipt. The batches' notes showed none. It is another way to the same wrong answer,
though, so `a_part_that_was_written_twice_…` in `losses/versions.rs` stages it.

**Left.** Batches of such an extent that have no receipt are still treated as doubtful, though a segment may have them.

## Seed 235: a node whose clock was a year ahead refused a team's requests for minutes

As old as the fix of [bug 247](bugs/bug-247-bucket-clock-behind-after-a-stop.md). Of the three nodes that were left, one had the right time, one a steady clock that was 780 s ahead, and one a clock that was a year ahead.

**Cause.** The middle clock and the bucket's left the cutoff in doubt for spans that were within 13 minutes of expiring, which is as designed. But the third node's own clock made every span seem overdue.
So it waited for the cutoff on each request, and `Views::caught_up` refused whenever that was behind, whatever the request's spans were.

**Fix** (`views/expiry.rs`). A request names the oldest start time that it has doubts of, and is refused only if that is overdue by most clocks too. A longer retention still waits for all.

**Test.** `a_cutoff_that_is_minutes_behind_…` in `retention/skew.rs`.
