# Bug 132: A fifth node made the other four unready

Found by a model tester.

## How it showed

The four failed `/readyz` until the groups had five voters.

## Cause

Every node without a seat waited for a group that was short of voters, though only the one that arrives has to.

## Fix

That of [bug 130](bug-130-unready-for-new-votes.md). The fifth still waits until every group has its voters.

## Test

`four_nodes_stay_ready_while_a_fifth_joins` in the simulation.
