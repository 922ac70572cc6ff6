# When every node is late

**Under overload a page is no longer done several times.** Timers follow the median call, hedges are few, and a client's second try waits for its first or is refused.
The [script of reloads](#the-script-of-reloads) can run at its own size again. **Its last part passes there in only one run of three.**

## The problem

At [full size](limits-at-full-size.md) a burst of 1,800 cost far more than three of 600.

| | 600 | 1,800 | times |
|---|---|---|---|
| Pages' CPU-s | 20 | 171 | 8.5 |
| Their reads, in thousands | 32 | 280 | 8.7 |
| Calls of searches, in thousands | 16 | 173 | 10.6 |
| Hedges | 159 | 8,400 | 53 |

Reading the code found four ways in which being late made a page dearer.

1. A keeper was given up after 45 ms, and its directories were read from the store. After 60 ms a page went to the store though its tails would fill it. Both times were fixed.
2. Hedges went by a mean of the calls that had ended. An overload ends none for a while, and those that a hedge had beaten never counted.
3. The only other guard was the node's own queue. It is short on a coordinator whose searchers are full, and on a node that the kernel keeps from its cores.
4. A client that hears nothing for a second asks another node, up to three at once. Each try had a coordinator of its own, and did all the work.

## What changed, and what each gained

The measure is the script's last part at a fraction of its size: nine nodes of 1 GiB, a largest team of 5 TB, 20 teams and 300 searches. The builds have debug checks.
They ran **in pairs at the same time,** on eight cores that compilers shared. So only the two sides of a row compare, and each is one run.

| The second adds | Hedges | Read, for what answers report | Top 20s' p99, s | CPU-s |
|---|---|---|---|---|
| A second try waits up to 2 s, and then begins. Waiting calls are noted again each time that their timer ends | 1,605; 1,633 | 3.2; 3.4 | 21.2; 21.6 | 61; 63 |
| Waiting calls count with their age, and an overloaded node hedges one call in 2 s | 1,710; **208** | 3.2; 2.9 | 25.5; 20.9 | 80; 64 |
| A second try waits up to 0.8 s, and is then refused | 165; 132 | 1.60; **1.27** | 8.9; 6.9 | 35; 26 |

All six already had timers that follow the median of the calls to *other* nodes, so that change has no figure of its own. The second row's later build also has that day's changes to counts.
One node's many calls can't raise its own limit, and a few slow nodes don't move a median.

**Two first tries gained nothing.** A call that was noted when its timer ended looked as short as that timer. At the next doubling the first to wake saw only those notes, and so a quarter of all calls were still hedged.
And a try that begins 2 s late often reaches its deadline after most of its work.

| Other designs | Why not |
|---|---|
| Give the second try the first one's answer | It may be another client's, and must see what was acknowledged before it |
| Keep pages' results for each segment, as [counts do](work-done-once.md) | Previews are not kept, the tries' cuts differ, and tails and directories would still be asked twice. It would help a try that is refused after its work |
| Always choose the coordinator by the query | One query from many clients would load one node. The price of choosing so only under overload is that the first second's tries are not found |
| A smaller allowance for hedges | A burst of 600 beside three slow writers needs about as many as a node makes in an overload. Calls now have their own, so that they cost no second copies |

**The price:** under overload, a page can be refused because another client's identical one has been running for a while. That needs a cluster with more nodes than the team has coordinators. A store that is slow for all counts as overload too.
Bursts of 1,800 and 3,600 were not run with these changes. A page of the largest team still calls 25 writers.

## The script of reloads

The rig had refused it. Nodes too small to make a column took no segment for full, and so wanted narrower volumes than the rig had laid out. The width now follows the segments alone.

The script asks for 14 cores. Its last part got 3.6 to 7 in the runs that show their CPU time, with debug checks. These are all runs at its own size. Those marked * gave the rig the script's options directly, to read the nodes' counters.

| Part | Build | Result | Allowed | Failed searches |
|---|---|---|---|---|
| An idle minute | the last | 0.00 GB | 0.2 | |
| 15 s of ingest, which wrote only 0.18 GB | the last | 0.03 GB | 1 | |
| A burst*, with about 7 cores | medians alone | **1.93** times | 1.5 | 0 |
| The same*, with about 5 | medians alone | **102** | | 483 |
| The same*, twice, with under 4 | a second try begins late | **1,074; 44** | | 540; 493 |
| The same | few hedges | **20.6** | | 345 |
| The same; and again*, with about 6 | the last | **8.5; 14.8** | | 209; 284 |

No answer was wrong. Eighteen nodes of two cores collapse on so little: they wait in the kernel and in transit, which their doors don't count, so they let in searches that then reach their deadline. That is not mended.

The release build of `f9f926c2` then ran the unchanged script at a raised priority, beside compilers and simulations. No search failed or was wrong.

| Part | Runs | Allowed |
|---|---|---|
| An idle minute, GB | 0.00 | 0.2 |
| 15 s of ingest, GB | 0.46 | 1 |
| A burst: the store's bytes for each that the answers report | 1.4; **1.6; 1.7** | 1.5 |

The store gave 15.2, 17.0 and 19.2 GB for the answers' 10.6-11.3. The worst run had the fewest refusals, so those are not the cause. What the rest was read for is not known.
