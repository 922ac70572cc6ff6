# A check that fails

**Seed 161 of `random_seeds_keep_every_promise_while_volumes_are_built_and_lost`.** A count is answered after 6.07 s while nodes are cut off from the bucket. The limit is 5.05 s.
A debugger showed `Deadline::held_back` crediting waits of 2-9 s, all ending together. So a scan earns time for standing behind reads that hang, which may be the cause.
A second model rejected a wider exception in the test, so the system must change.
Two changes, each tried alone, left the time the same and were dropped: crediting only the time since background reads have kept landing with no gap over 0.5 s, and not crediting the later arrival of a request that `read/serve/once` waits for.
If reads do keep landing, the count may be rightly in a long line. Log each raise of its deadline before 4.7 s, with the source.
