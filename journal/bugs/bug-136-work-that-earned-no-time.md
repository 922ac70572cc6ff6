# Bug 136: A count of a thousand `TRACE(...)` conditions got 503s

Found by a model tester. Its script was lost, and two ways to the same 503 were found again.

## How it showed

On a quiet cluster, `some (TRACE(w0) OR ... TRACE(w999))` got a 503 after 6.9 s. So did 160 conditions on a store with 150-200 ms of latency, at 4.7 s.

## Cause

1. Each condition was narrowed to the rest's 4,000 traces, and the conditions were then compared with each other, traces and all. That took seconds in one step, and only a step that has ended moves the deadline.
2. A read earned 10 ms however long it took, and a call only its CPU time. A chain of them fell behind the deadline though each one succeeded.

## Fix

A condition is narrowed only for its own scan. A read or a call to a searcher that succeeds earns twice its time, up to half a second of it, and those that overlap earn it once.
That covers every other chain of reads too, such as the windows of a scan, pages by trace, and the rounds inside one segment.

## Cost

A request that has spent over 2.35 s on round trips that succeeded, and then meets a failure, is refused up to 3 s after the last of them.

## Test

`a_count_of_a_thousand_trace_conditions_is_answered` and `a_long_chain_of_reads_is_progress` in `faults/test_long_searches.py`.
