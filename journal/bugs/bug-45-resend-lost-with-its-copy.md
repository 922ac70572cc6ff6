# Bug 45: A resend was lost with the copy that it repeated

Found by a model tester.

## How it showed

An extent's holders were lost. Clients sent their spans again and got a 200, and `accept-loss` then gave the originals up. All 50 were gone.

## Cause

An exact resend lost to the earlier copy, so its batch was void. The repair can bring back a copy that was replaced, but not one that never stood.

## Fix

An exact resend replaces its copy, unless that is sealed or lies in an extent that has just taken the resend, and so is whole on a majority. If the resend is the one that is lost, the repair brings the original back, as it does for any replacement.

At first it replaced every unsealed copy. A model tester sent one request 24 times, and the bucket held 56 MiB in place of 2.5.

Keeping the loser with a mark that names the winner would also cover the resend of an *earlier version*. It was dropped on paper: the check for resends, and the repair, both take the sealed copy that was saved last for the one that stands.
So an earlier version that is sent while a later one is unsealed still goes with that, if its holders are all lost.

## Cost

A resend of unsealed spans that reaches another extent takes a mark for each, and is stored twice until a merge, as a replacement is.

## Test

`scenarios::resends::a_resend_outlives_the_loss_of_the_copy_that_it_repeats` in the simulation.
