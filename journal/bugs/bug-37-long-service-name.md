# Bug 37: A long `service.name` was stored for each span

Found by a model tester.

## How it showed

10,000 spans under a name of 200 kB, 720 kB in all, took 2 GB in the bucket.

## Cause

Each block of rows had its own copy of its rows' names and services, and ended once those passed 16 kB. So each row got a block.

## Fix

A block copies up to 16 kB of services that are over 256 bytes long. After that a row points to the label of the earlier block that first had its service (`index/src/segment/services.rs`).
No row points into a block that is mostly a giant name or another service. Those were sent themselves, and so pay for one more copy.

A merge reads a service that is pointed to once for each origin at most. Segments of earlier formats shrink when they are next merged.

## What did not do

- Letting a block grow until its rows took as much as its services. That had to stop at 4 MiB, so names that took turns and came to more were still copied every few rows.
- A table of services. Tables are written one after another, so a merge would have held all of them in memory until its rows ended.

## Cost

A row that points elsewhere takes one more round of reads. Every row that a search reads is checked for that. Shorter services are stored as before.

## A lead that did not repeat

One span with a name of 63 MiB and a service of 62 MiB was said to give 503s on nodes of 1 GiB. With prose, random ids and one repeated letter, it was counted, found, read and outlined through each of three nodes,
before and after its seal. Two searches got a 429 while the seal had the memory. A page with that hit and another, or a count by service, gets the documented 400 for results that don't fit.

## Tests

`sizes::long_services_that_take_turns_are_stored_once` in `index`, and `long_service_names_are_not_stored_for_each_span` in `faults/test_large_inputs.py`.
The index's tests with shrunk thresholds take the same path. `a_span_with_a_giant_name_and_a_giant_service_can_be_used` keeps the case that did not repeat.
