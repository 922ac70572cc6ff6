# One team at 400 MB/s

**The question.** Does one team keep 400 MB/s through its merges? An earlier release collapsed at that rate on thirty machines. One machine of 32 cores carries a live team of 200 MB/s, and a
fault test shows that large merges don't slow a smaller one. But 400 MB/s takes about twenty cores for the nodes alone, and the collapse came with real links and disks.

**The smallest cluster that answers it** has 20 nodes of two cores, 12 stores of one and 10 senders of two. The load lasts 240 s, so that full segments are made.

## The answer

It keeps its rate. This is one run of `20d7ef64`, with `fleet --teams 1 --rate 400MB --connections 8000`, and caches of 70 MB in memory and 50 on disk for each node.

| | | goal |
|---|---|---|
| MB/s, in each 10 s; 96 GB in all | 393-408 | 400 |
| Refused writes | 579 in the first 10 s, and none later | |
| Acknowledgments' p99 in each later 10 s, ms | **139-350** | 150 |
| Unsealed, GB | 4-7, with no trend | |
| Merges due: at 60 s; at the end | 8; 13 | |
| Cores that a node's machine used in the second half, the network's included | 1.31 of 2 | |
| Top 20s' p99 in two bursts of 140, ms | **1,125; 1,337** | 330 |

Every acknowledged span was accounted for, none of 2,407 checked answers was wrong, and no search failed.

- **Merges due rose slowly,** as did the segments, from 77 to about 110. Four minutes don't show whether that levels off.
- **Searches are slow at this load.** Each node is a writer at 20 MB/s, a third more than the design's 15, so its event loop ran or waited for a core 66-82% of the time. The slowest searches spent half their time on directories.
