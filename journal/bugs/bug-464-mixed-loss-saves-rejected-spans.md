# Bug 464: in a mixed cluster, `accept-loss` saved rejected spans over acknowledged ones

**Found by** a model tester, on real processes. The fix of bug 333 caused it, and no release has it.

**How it showed.** A gateway of 0.3.0 rejected old spans. The retention was lifted, earlier ends were acknowledged, and the ledger was lost. The rejected ones stood.

**Cause.** Their receipt had no cutoff, while another brought the longer retention back.

**Fix.** That of [bug 460](bug-460-lost-short-retention.md): the receipt with the longer retention also has the cutoff before it.

**Left.** A change of the retention is unknown if the gateway, the writer or the asked holder of each later write runs 0.3.0. One random round of a mixed cluster did not get its longer retention back, and lost the spans that were saved under it.

**Test.** `the_last_receipt_judges_…` in `found/expiry.rs`.
