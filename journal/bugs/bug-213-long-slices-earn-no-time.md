# Bug 213: A request of giant words got 503s on a quiet cluster

**Found by** a model tester.

**How it showed.** A request of four spans, each 67 MB of U+0344, got a 503 after 3.3 s at every try. Four of prose were saved in a second.

**Cause.** Each span is one word, which is normalised and indexed in one slice of seconds. A slice earned its request time only when it ended. The next part, which waits for the first, was refused by then.

**Fix.** Whoever asks for a deadline first credits the CPU time of the slices under way, by their threads' clocks (`earn_by_slices` in `engine/src/account.rs`). Wall time would have let a slice that hangs on a disk put off its 503.

**Cost.** Two more locks of the request's own account for each slice. With a load of 110 on 20 cores the request still got a 503 in three tries of six, after 15 to 34 s, and a retry saved it. The likely reason, not traced, is that a part waits for the seal of the one before.

**Tests.** `a_request_of_spans_that_take_seconds_without_a_pause_is_saved` in `faults/test_large_inputs.py`, and `a_slice_earns_time_while_it_computes_but_not_while_it_is_blocked` in `engine/tests/engine/pool.rs`.
