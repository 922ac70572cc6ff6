# Bug 200: After a stop, a slow bucket let expired spans be kept, read and acknowledged

Found by a model tester. The write was found while rebuilding its script.

## How it showed

A cluster was stopped for longer than a retention, and started with a bucket that took 1.1 s a request. A retention that was lifted or lengthened at once kept the expired spans for good.
For 2.2 s reads served them, and a span of that age got a full success and was then dropped. It should have been counted as rejected.

## Cause

Catching up takes a PUT and a GET of the bucket's clock. A longer retention waited 2 s for that and then [went on](bug-177-retention-lifted-at-a-start.md). Reads and writes did not wait.

## Fix

All three wait for `Views::caught_up` (`views/expiry.rs`), and get a 503 after 3 s. A read or write does so only if the cutoff is over 10 s behind the node's own steady clock, and it has spans of the time between.
That needs no notion of a start, so it also covers a long loss of the majority.

A reading of the bucket's clock outlasts the request that began it, and is counted on from for 30 s. Otherwise no retry could succeed while the bucket is slow and its clock is behind the nodes'.

Hiding by the node's clock was dropped on paper: a wrong one would hide spans that have not expired.

## Cost

If the bucket is down after a stop, those requests are refused until it is back or ticks have caught up, which takes as long as the stop. A team can't lift its retention in that time, so spans go on expiring.
A node whose clock is over 10 s ahead asks the others' clocks for each such request. Format 4 has the retention in a commit's outcome.

The fix first set that field for commands of released formats too, which `logged_commands_lead_to_the_same_states` caught.

## A node whose own clock is behind

The first fix left it reading and writing by the old cutoff, since it saw no lag. Now each node also counts on from a reading of the members' clocks, and goes by the later of the two.
That only makes it wait for the cutoff, so a wrong reading hides nothing. If too few clocks answer, no cutoff can catch up, and it goes by its own.

After a start, the first request of a team with a retention waits for that reading: up to 0.9 s beside a paused node. It gets a 503 if the node has no roster within 3 s. Later readings are taken in the background.

## Tests

`a_slow_bucket_lets_nothing_that_expired_during_a_stop_be_kept_read_or_saved` and `after_a_stop_an_outage_of_the_bucket_refuses_only_what_depends_on_the_cutoff` in the simulation, and
`test_a_slow_bucket_brings_back_nothing_that_expired_during_a_stop` in `faults/test_erasure.py`.
For the slow clock, `after_a_stop_a_node_whose_clock_is_behind_…` in the simulation, and `a_node_whose_clock_is_behind_…` in `faults/test_clocks.py`.
