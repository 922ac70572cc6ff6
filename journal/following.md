# Following new spans

Polling by time misses spans, since they arrive late and with any times. A follower needs the order in which they were saved.

## The token

Each copy of a span already has the sequence number of its commit, because that is how a snapshot hides later ones. So `snapshot` is the team's sequence number, `at` is a cursor's snapshot without
its query, and `after` is the same gate with a lower bound. A segment or batch that was saved wholly before it is left out of the plan, so a follower reads only tails.

The token's check covers the cluster's id and the team, and not the cluster secret as a cursor's does. `after` must outlast a change of the secret and an upgrade, and a forged number shows a team nothing but
its own spans. After a loss or a restore, sequence numbers come from a new [epoch](epochs.md). That gives the 410: the spans that the follower saw last may be gone, and others may be saved again.

## Waiting

| Option | Why not |
|---|---|
| Each waiting search runs again on a timer | A barrier and a plan each time, for teams that have saved nothing |
| Each node asks each group's leader every 100 ms | A thousand calls a second for each leader, at a hundred nodes |
| Writers tell the nodes that have followers | Work on the write path, and subscriptions to repair after each failure |

A node has one watcher for each ledger group in which somebody waits. A voter looks at its own copy of the ledger, and any other node keeps one call open at a voter. That only says when to look again.
The answer always comes from an ordinary search with its barrier, so a stale or lost signal costs time and never a span. When the time is up, the last answer is sent: it is still true of its snapshot.

A waiting search has no place at the door, so something else must bound them: a count for each node and team, and a charge to memory. On a busy team, a query that never matches would search
without pause. So it rests for 100 ms, or ten times its CPU time.

## Figures

A thousand waiting searches first cost a node 12% of a core, in a test build. The server also woke each connection every second to look at its deadlines. With ten seconds between looks at one that owes
nothing, waiting costs 1.2%. Sending each search again every 30 s costs 0.9 to 1.1 ms, or 3-4% more. All of this is from an overloaded machine.

In a release build, also on an overloaded machine, a node took 4.4% idle, 5.5% with a thousand that only wait, and 12.1% once each asks again every 30 s (`experiments/measures/features.py`). Two more runs of the last gave 11.7% and 18.3%.
So waiting meets the goal of 5%, and following does not. The profile of those 33 searches a second is flat, with 30% in the kernel, mostly switching threads.
