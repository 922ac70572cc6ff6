# Bug 122: A node with a full disk was given votes that it could never take up

Found by a model tester.

## How it showed

A zone returned after `--replace-after`, one of its nodes with a full disk. Its other node stayed unready, and `drain` got a 503.

## Cause

Seats were given without regard to sickness, and a group that had not reached its list of voters changed only for a dead or leaving one.

## Fix

A sick node that has no vote yet is the first to lose its seat, and the last to get one (`members/voters.rs`). That alone was not enough: the leader went on waiting a minute for it to catch up, and now stops once the roster wants other voters. When it recovers, it arrives anew, so it is ready only once the groups that need it have it.

## Test

`a_node_with_a_full_disk_holds_up_neither_its_zone_nor_a_drain` in the simulation.
