# Bug 142: Large resends starved the update of another span

Found by a model tester.

## How it showed

Beside 64 clients that resent requests of 520 spans, 3 of 10 updates with an equal end got a 503.

## Cause

Of a part with over 512 repeats the ledger kept only the sequence number, so it overtook every such update of its team ([bug 23](bug-23-late-commit.md)).

## Fix

Those parts are kept for one or two ticks, up to 131,072 spans of a team (`ledger/account/bulk.rs`). Only a commit that is older than that counts as overtaken by all of them.

## Test

`large_resends_do_not_hold_up_the_update_of_another_span` in the simulation.
