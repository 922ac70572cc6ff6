# Bug 37: A long `service.name` was stored for each span

Found by a model tester (review). Partly fixed.

## How it showed

10,000 spans under a name of 200 kB, 720 kB in all, took 2 GB in the bucket.

## Cause

Each block of rows has its own copy of its rows' names and services, and ended once those passed 16 kB. So each row got a block.

## Fix

A block with long services goes on until its rows take as much as they do, up to 4 MiB (`index/src/segment/rows.rs`). Readers already took blocks
of any length, so the format is the same. Ending a block only before a new label, as the tester sketched, fails once spans have names of their own.

## What is left

Services that take turns in time and come to over 4 MiB together are still copied every few rows, and a single longer one every 65,536. Mending that
takes a table of services beside the rows, which every reader of a row would have to fetch.

## Cost

With such names, finding one row reads a larger block. Services of up to 256 bytes are stored as before.

## Test

`giants::long_service_names_are_stored_in_proportion_to_what_was_sent`.
