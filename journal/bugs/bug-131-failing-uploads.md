# Bug 131: A node whose uploads all failed stayed ready

Found by a model tester.

## How it showed

A proxy failed one node's uploads with another status than 403.

## Cause

The test of writes ran only after a 403.

## Fix

It also runs once a write has failed or gone unanswered twice in a row (`engine/src/store/mod.rs`). The test's write is empty, so a fault that stops only large uploads still goes unnoticed.

## Test

`a_node_whose_uploads_keep_failing_stands_aside` in the simulation.
