# Bug 148: A single node's dead gateway stopped all expiry

Found by a model tester.

## How it showed

With `--replicas 1`, one node and one gateway, nothing expired while the gateway was down.

## Cause

Two members need two clocks to agree.

## Fix

A gateway that is listed as down is no witness (`members/clocks.rs`).

## Test

`a_single_node_tells_the_time_without_its_gateway` in the simulation.

## A regression

At first that also held for setting a retention. The next tester lost all spans to one clock that was 40 days ahead. Setting one needs two clocks again, which the same test checks.
