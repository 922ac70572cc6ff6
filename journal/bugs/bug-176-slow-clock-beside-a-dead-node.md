# Bug 176: One slow clock beside a dead node kept expired spans

A model tester's lead, shown in the simulation only.

## How it showed

Of three nodes one was down, and one had a clock that was two days behind. Nothing expired.

## Cause

A cutoff rises only to a time that most clocks have reached. Of two clocks that is the earlier one.

## Fix

The two still agree on how much time passes. While they disagree, the leader moves each cutoff on from where it was, by as much as its monotonic clock has advanced ([bug 235](bug-235-paced-cutoff-jumps.md)), and never past the later one (`upkeep/expiry.rs`).
A cutoff that was not ahead of the true time can't get ahead of it that way, whichever clock is wrong.

Letting the bucket's clock break the tie was dropped: a store on the machine with the wrong clock would have destroyed spans.

## What stays

Each election in that state leaves the cutoff a few more seconds behind, until a majority agrees again.

## Cost

A query and a record for each team with a retention every 2 s, only in that state.

## Test

`beside_a_dead_node_one_wrong_clock_neither_expires_a_span_nor_keeps_one` in the simulation.
