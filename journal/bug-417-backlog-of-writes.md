# Bug 417: A backlog of writes outlasted its cause

It is what [bug 81](bug-81-seals-behind-merges.md) left, and it made [the freeze's test](write-backlog.md#the-freezes-test-has-little-margin) fail two runs of five. A model tester showed that the store's delays kept the cores idle.

## How it showed

Six nodes of one core and 1 GiB got 135 MB/s, which took about 0.55 of each core. Two were frozen for 20 s. Half a minute after they were back, acknowledgments still took over 30 s, while the nodes used 0.7-0.9 cores.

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

With the fix, that build's backlog was gone about 11 s after the nodes were back. Four of them used 0.92-0.98 cores until then.

## Cost

Under a backlog tails take up to 165 MiB at 1 GiB, in place of 124. The cache gives that up. Seals no longer give way to a burst of searches once the tails are crowded. No message or record has changed.

## What is left

- A refused request still delays its other parts' seals by 1.2 s. Telling the writers takes a new message, and was not tried.
- A seal that writes over 5 MiB to one object waits for the store midway, and counts as computing meanwhile.
- The three changes were not measured apart. Those runs were void, since the host took half of the machine's CPU.

## Tests

`jobs::writes_go_on_beside_seals_that_only_wait_for_the_store` in the simulation. Without the fix its writes stop at 124 MiB. The unit test in `tails/sealing.rs` has the bound and the wake-ups, and
`a_seal_that_writes_will_wait_for_gets_as_much_cpu_as_they_do` in the engine's tests the share.
