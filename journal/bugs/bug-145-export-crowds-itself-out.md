# Bug 145: `export` got its own downloads broken off

Found by a model tester.

## How it showed

Eight traces of 20 MB from a node of 1 GiB, at 20 Mbit/s, ended in exit status 1. With `--concurrency 1` all arrived.

## Cause

Slow downloads held the memory that their siblings needed (bug 84), and the command tried again with the same crowd.

## Fix

A request that has broken off twice, or failed after 30 s, waits for the command's other requests and goes alone (`cli/client.rs`). That wait does not count toward `--retry-for`.

## Test

`requests_that_break_each_other_off_go_alone`.
