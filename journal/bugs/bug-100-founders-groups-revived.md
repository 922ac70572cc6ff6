# Bug 100: two old disks started the founders' groups again

**Found by** a model tester, on real processes, from an earlier tester's lead.

**How it showed.** Three founders had grown to eight, and no longer voted. One had been replaced under its name. The other two came back on disks from before the growth,
gave hundreds of stale answers, and lost what they acknowledged.

**Cause.** The replaced founder had no copy, which recovery took for the one bad disk of three. It was no failure at all, so the other two could both be old.

**Fix.** That of [bug 19](bug-19-old-disks-believed.md): a member that finds no running majority asks the bucket. It may start without an answer only if three voters have whole
copies, which is more than may ever be old at once.

**Wrong guess.** At first only a sole voter waited for the bucket. That left this case open while the bucket is down.

At first, too, any running member spared the question. A second model tester paused one founder through the growth, and it then vouched for a single old disk. That lost flushed spans as well.

**Cost.** Three voters that start together, one with a damaged copy, wait while the bucket is down.

**Test.** `losses::old_disks::two_old_disks_do_not_revive_the_founders_groups` and `a_founder_that_was_paused_does_not_vouch_for_an_old_disk`, in the simulation, with and without the bucket.
