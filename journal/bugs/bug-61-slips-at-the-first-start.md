# Bug 61: A slip at the first start blocked later ones

Found by a model tester.

## How it showed

Three nodes were started with one seed mistyped. With the right seeds they never founded the cluster, even on empty folders. `up` went on using a `--store-url` that it had refused.

## Cause

The first founder to start wrote its list of seeds to the bucket, for good. `up` saved its settings before any node had tried them.

## Fix

Each founder notes its own seat under a hash of its list, and the list is settled once every seat has been noted (`bucket/forming.rs`). A mistyped seed never notes its seat. The lists of store URLs
already worked so, and now share the code. `up` saves a store's URL once the cluster serves.

Founding takes one more write and one more listing.

## Test

`a_cluster_is_founded_once_a_mistyped_seed_is_corrected` and `up_forgets_a_store_url_that_it_refused` in `faults/test_starts.py`.

## A regression

A new cluster's `up --store-url`, stopped before it served, forgot the URL though its nodes had taken the bucket. Until a node has a charter, the URL is now saved at once and ignored by the next start. `up_that_ends_before_it_serves_remembers_the_bucket_that_its_node_took` covers that. It was written later, and not seen to fail.
