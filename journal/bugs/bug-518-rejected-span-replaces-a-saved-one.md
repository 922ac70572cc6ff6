# Bug 518: A span that was reported as rejected replaced the saved one

**Found by** a model tester, on real processes.

**How it showed.** A sender retried through a start that was 40 days ahead, and was told that its span had expired. Once the date was right, that span stood in place of the earlier one.

**Cause.** The write committed before the cutoff had caught up, and only then was judged by it. So it lacked the mark that keeps a rejected span hidden.

**Fix** (`write/gateway.rs`). The ledger's advice to a gateway has the team's cutoff, and a request with overdue spans has it catch up before the commit. A 503 after the commit was turned down, since it would refuse writes after every real stop.

**Cost.** Format 6, as is the probation that made it matter.

**Test.** `faults/scripts/rejected_span_replaces_a_saved_one_after_a_wrong_date.py`, which fails without the fix.
