# Bug 417: A backlog of writes outlasted its cause

It is what [bug 81](bug-81-seals-behind-merges.md) left, and it made [the freeze's test](../write-backlog.md#the-freezes-test-has-little-margin) fail two runs of five. A model tester showed that the store's delays kept the cores idle.

## How it showed

Six nodes of one core and 1 GiB got 135 MB/s, which took about 0.55 of each core. Two were frozen for 20 s. 25 s after they were back, every door still refused writes, while the nodes used 0.7-0.9 cores.

## Cause

Open tails may take two thirds of their share, which leaves 41 MiB for the retired ones. Writes stopped once that was full. A build that logged each seal showed where a retired tail spent its time:

| ms, mean; 90th percentile | before the freeze | 10-15 s after it |
|---|---|---|
| waiting for its last commits | 8; 24 | **344; 1,286** |
| the view, and a trial write to the bucket | 32; 88 | 40; 95 |
| computing, with the waits for turns | 39; 70 | 97; 231 |
| of which CPU | 17; 30 | 18; 32 |
| the upload | 78; 96 | 81; 98 |
| searchers fetching its tables | 79; 98 | 85; 102 |

So for over four fifths of that time there was nothing to compute, and writes that waited left the core idle. The first row feeds itself. A request is committed only once all its parts are written,
so a part that waits at one full writer, or is refused there, holds up the seals of the other writers for up to 1.2 s. Those then fill too.

Three smaller things added to it. A fresh seal got a 48th of what ingest got, so it ran mostly once writes had stopped. It kept its slot through its upload. And its end woke no write, which looked again only every 100 ms.

## Fix

- Retired tails whose seals have nothing to compute may exceed the share by a third (`cluster/src/tails/sealing.rs`). That is within the ceiling that tails already had.
- A seal gets the same share as ingest once the tails that can't be dropped fill three quarters of theirs.
- It gives up its slot before it waits for its uploads, and wakes the writes when it stops computing and when it ends.

## Result

**The margin rests on one pair of runs, and on one more run of the fix.** The nodes are back at second 35. *Stolen* is the share of the machine's CPU time that its host took.

| machine | MB/s | without the fix | with it |
|---|---|---|---|
| nine cores of a busy one; one build with a switch | 135 | each door still refused 50-100 writes a second at second 60 | no refusal after second 45; a p99 of 161 ms in seconds 50-60 |
| an idle one | 145 | no run | no refusal after second 40; a p99 of 91 ms in seconds 60-70 |
| 5% and 13% stolen | 135 | a p99 of 41 s in seconds 60-70 | **43 s** |
| 13-21% stolen, three pairs; neither kept the rate before the freeze | 135 | 57, 57 and 55 s | **56, 56 and 57 s** |

In five more runs on the idle machine the cluster did not start, probably because another benchmark had its ports. The freeze's test itself ran twice with the fix, and **failed both times**, at 43 and 46 s.
The host took 10% or more, compilers shared its cores in the second run at least, and the nodes did not keep its 100 MB/s before the freeze. The fix gives nothing to nodes that have no CPU to spare.

## Cost

Under a backlog tails take up to 165 MiB at 1 GiB, in place of 124. The cache gives that up. Seals no longer give way to a burst of searches once the tails are crowded. No message or record has changed.

## What is left

- A refused request still delays its other parts' seals by 1.2 s. Telling the writers takes a new message, and was not tried.
- A seal that writes over 5 MiB to one object waits for the store midway, and counts as computing meanwhile.
- The three changes were not measured apart. Those runs were void, since the host took half of the machine's CPU.

## Tests

`jobs::writes_go_on_beside_seals_that_only_wait_for_the_store` in the simulation. Without the fix its writes stop at 124 MiB. The unit test in `tails/sealing.rs` has the bound and the wake-ups, and
`a_seal_that_writes_will_wait_for_gets_as_much_cpu_as_they_do` in the engine's tests the share.
