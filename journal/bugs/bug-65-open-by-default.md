# Bug 65: Traffic between nodes, and the store of `up`, were open by default

Found by a model tester.

## How it showed

A tap between two nodes showed a span's text. Any local user could read the bucket of `up`, or start an outage of it.

## Cause

`--peer-tls` was off for its cost. `up` started its store without a key, and `/_faults` never asked for one.

## Fix

`--peer-tls` is on unless every seed is on loopback. That goes by the seeds' text, since a name may lead elsewhere on each node and all must decide alike.
A node with the other setting says so at its start, or at `/readyz` if the seeds start later.

`up` derives its store's key from the cluster's secret, so an older folder needs no new file. `/_faults` wants that key.

[The cost of correctness](../cost-of-correctness.md) has what the encryption costs.

## Test

`by_default_spans_cannot_be_read_between_nodes`, `a_node_with_another_peer_tls_says_so` and `the_store_of_up_refuses_other_keys_than_its_own` in `faults/test_secrets.py`,
and `only_the_stats_of_a_store_with_a_key_are_open_to_all`. The first had all its seeds on loopback, where the default is still off. It now has one outside, and a control.
