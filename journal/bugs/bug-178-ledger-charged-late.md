# Bug 178: A ledger's growth was charged up to 100 ms late

Found by CI, in which `many_names` of the `reservations` tests failed now and then.

## How it showed

A request replaced 33,000 spans, and the three nodes had 39 MiB of heap beyond their reservations, where the test allows 34. Alone, the test showed over 5 MiB in 9 runs of 39.

## Cause

A task looked at the ledgers every 100 ms and charged what they held. The commit of a staged request turns all its spans into identities and marks at once, and a snapshot often follows.
By then the request's own reservation was gone, and the ledgers' charge had not come yet.

## Wrong guesses

- That the meter's two readings race. Reading the heap before and after the reservations changed nothing.
- That the body outlives its reservation. A check at each large `dealloc` found no such body. Backtraces of the peaks led to `View::apply`.
- That a look after each large command is enough. The peaks stayed, up to 31 MiB: the commit itself is a short command. A log of heap and charges showed that.

## Fix

A Raft group signals each large command and each staged commit that it has applied, and the task looks at once (`ledger_client/memory.rs`).

## Test

`many_names`, unchanged. It shows the bug only by chance. Its peak reached 22 MiB in 39 runs before the fix, and 6.5 MiB in 32 runs after it.
