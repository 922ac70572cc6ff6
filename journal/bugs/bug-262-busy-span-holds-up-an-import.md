# Bug 262: One span that others kept rewriting held up a whole import

**Found by** a model tester, in the fix for [bug 237](bug-237-import-order-behind-a-balancer.md).

**How it showed.** Of 30,000 spans, one was rewritten with the same end, five times a second. Over a link of 250 ms the import was still running after 400 s. Before that fix it took 0.5 s.

**Cause.** Each try was overtaken during its round trip, and gave up its place in the line of [bug 119](bug-119-updates-starve.md). Each of 14 halvings waited for all of `--retry-for`.

**Fix.** `import` halves a batch at its third 412. A request of one span keeps its place after a 412, and the next request that is just that copy takes it over (`ledger/account/turns.rs`). The line still only refuses, so a late try can replace no more than before.

**Turned down.** Sending the span without a revision would bring bug 237 back for it. Counting it as saved and at once replaced is wrong where a 412 only means that it may have been overtaken.

**Cost.** That import succeeds in 21 s, and on loopback in 1 to 8 s (debug build, busy machine). Other senders of the span wait for the next try, for at most 2 s if none comes. A place in line has one more field, in format 4.

**What stays.** A place lasts 1 to 2 s. With a longer round trip, the span is still rejected after `--retry-for`.

**Tests.** `an_import_saves_a_span_that_is_rewritten_during_each_of_its_tries` in `faults/test_late_tries.py`, and `the_next_try_of_a_single_span_takes_its_place_in_line` in the ledger's tests.
