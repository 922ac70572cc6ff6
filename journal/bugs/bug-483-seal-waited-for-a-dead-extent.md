# Bug 483: one resend kept later spans unsealed, and they were lost

A model tester found it. All holders of one extent were down, and one later request was sent twice. Nothing was sealed for 40 s, and the loss of the new holders took 20 of 20 spans. No release had the bug.

**Cause.** The first fix of bug 443 made a seal wait if it would drop any copy while another extent was out of reach.

**Fix.** The wait is gone. A narrower one was not tried, since any wait puts unrelated spans at risk.

**Cost.** Bug 443 is open again for a version whose extent is sealed before `accept-loss`.

**Test.** `test_a_resend_is_sealed_while_all_holders_of_another_extent_are_down` in `faults/test_left_behind.py`.
