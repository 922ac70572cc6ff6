# What is off by default

No optimization hides behind an option or a feature flag: a design that lost is a patch or a program in [experiments/](../experiments). What is off either
needs something that only the operator has, or has a price that not everyone should pay.

| Switch | Gains | Why it is off | Turn it on |
|---|---|---|---|
| `--tls-cert` | Clients' keys and spans are encrypted | It needs a certificate that clients trust | Unless a proxy ends TLS beside the node |
| `--allow-plaintext` | A node serves other machines without a certificate | Whoever is on the path can read keys and spans ([front-door.md](front-door.md)) | Where the network encrypts, or is trusted from the load balancer on |
| `--backup-hosts` | Nodes share a backup to another store than their own | A signed request shows its host the id and the session token of the node's keys | If that store takes the nodes' keys |
| `backup --recheck all` | Finds decay anywhere in the backup | It reads all of it on every run | Now and then, on a store that does not guard against decay itself |
| `--store-credentials` with a role | Keys that expire, in place of lasting ones on the machine | A chain of sources, as the AWS SDKs have, asks a metadata service unbidden and may take an identity that nobody meant | Wherever AWS gives the machine or pod a role |
| `--zone` | A cluster of three zones survives the loss of one | A node can't find out where it runs | Wherever machines can fail together |
| `--ingest-on-few` (hidden) | About a tenth fewer messages and packets for each write | The nodes that write are busier, and a page waits for its busiest node ([traffic-of-writes.md](traffic-of-writes.md#ingest-on-few-nodes)) | On every node, to compare the two |
| A team's retention | A bound on what it stores, and so on what its counts cost | It deletes for good ([retention.md](retention.md)) | Once the team knows how long it needs its traces |
| `restore --quick` | It reads the end of each object, not the whole bucket | It misses corruption inside an object ([upload-integrity.md](upload-integrity.md)) | When the outage can't wait for that reading |
| `--without-damaged` | `backup` and `restore` go on past damage | What the damaged objects held is given up ([backup.md](backup.md)) | When no whole copy is left |
| `--unshared` | `restore` takes a first URL that is older than the others | A cluster that uses one of the others loses objects there | When all URLs are copies of a cluster that was running |
| A search's `hint` | The query that was probably meant, tried | It can take several more searches, and up to 2 s. By default only sums and counts by a field pay for any ([hints.md](hints.md)) | Where a person or a model wrote the query. The page, the command line and MCP always ask for it |
