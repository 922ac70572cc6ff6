# Costs by cause

**Each account has a cause, which decides its class and names its costs in the metrics.**

At full size the nodes read 90-138 GB in a burst whose answers reported 13-17, and nothing said who had read the rest. Answers also left out the CPU time of their reads, which was two thirds of a count's.

| Question | Choice |
|---|---|
| Where a read is counted | In the one function that sends it, so the causes add up to `store_bytes_total` by construction |
| Second copies and hedges | A cause of their own, whatever they were for |
| When a read's CPU time is charged | After each poll. At its end would be too late, since a losing copy lands after the answer |
| Whether that time moves the deadline | Not on its own node. Trying a read again is no progress |
| The rest of the process | `other` is the process's clock less all causes |
| Work in vain | An account that ends refused or dropped adds all that it cost since it last delivered anything, with its finished parts on other nodes. Unfinished parts count themselves |

## What the first run at full size showed

- A burst with counts read 27.4 GB for scans, 1.5 for pages, 0.7 for copies and 0.4 ahead. The first 32 s of ingest read 29.6 GB for writes' lookups.
- **`other` was 42% of the CPU in that burst, and about half under ingest.** It has the sockets between nodes, the ledger, the journal and the disk cache's writer. Those have no owner yet.
- **Work in vain is overstated.** It said 20.7 GB, of which answers had taken over 10.7 from the tries that were dropped. The nodes' bytes less the answers' is the better figure for waste.

Writes to the store, and reads of named records such as checkpoints, are not counted by cause. Teams' CPU limits use the answers' figure, so the same counts now use up to three times as much of them.
