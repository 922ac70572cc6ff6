# Bug 192: Putting a segment back revived expired spans

**Found by** a model tester, on real processes.

**How it showed.** While spans were left out for a missing segment, another span of the strays expired, and the retention was lifted. Once the segment was back, so was that span.

**Cause.** All strays are then saved once more, under new sequence numbers. A lifted retention's cutoff covers only the numbers from before.

**Fix** (`ledger/strays.rs`, `ledger/settle.rs`). A stray's span loses if it starts before any cutoff that the team has had since the loss. The loss is known from the extent in the stray's turn, which its copies keep through later losses.

**Not taken.** Judging by the sequence number that the stray had seen. One that was written just after a retention was lifted would lose spans that never expired.

**Test.** The simulation's `losses/left_out.rs`: `a_segment_that_is_put_back_revives_no_expired_stray`.
