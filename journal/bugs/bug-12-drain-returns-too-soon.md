# Bug 12: `drain` returned while writers still put spans on the node

**Found by** two model testers, on real processes and with no fault. Under writes they drained three ingest nodes and switched each off as its
`drain` returned. Every team then got a 503, and `accept-loss` gave up 81 to 152 acknowledged spans.

**Cause.** `drain` sealed the extents that existed at its first look. That very seal made writers open new ones, from a roster that was a
heartbeat old, and the ledger took any list of holders.

**Fix.** Each team group now keeps a *rule* (`cluster/src/ledger/rule.rs`): the number of copies, every member's zone, and who is draining. It
follows from the roster and has its version, any node may hand it in, and the group keeps the latest. The group refuses an `Open` that the rule does
not admit, and closes such extents when a rule arrives. A refused writer fetches the roster, or hands in its newer rule, and tries again.
A node leaves only once every group has the rule and no extent of the node's, and every group's leader has its listed voters and no move under way
(`members/draining.rs`). The same rule mends the [old roster](bug-16-old-roster-makes-three-copies.md) and the [old zone](bug-17-extents-stay-in-the-old-zone.md).

An empty extent that a rule no longer admits is dropped at once. So a late `Open` can't leave one whose holders are all gone, which would have held up `flush`.

**Turned down.** The testers proposed a least roster version for `Open`. That can't judge the extents that are already open, and refuses sound holders
after every change of any member.

**Cost.** Format 4: a field in each group's state, and a command of about 20 bytes a node, logged in each group when a member changes. A writer whose
roster differs from the rule in a way that matters takes two more round trips to open an extent. A write that is under way when its extent is closed is written again.

**Tests.** `drained_nodes_get_no_spans_from_writers_that_have_not_heard` in the simulation, and the unit tests of `rule.rs`. Every seed of the simulation now has a
second run (`reshaping.rs`), which drains and adds nodes under load with rosters that lag, and then at once destroys all that it may. Of its first 60 seeds, 4 fail if `Open` takes a
draining holder, 6 if it takes too few, 1 if it takes a crowded zone, and 13 if commands ignore their revision. Some of those show as a drain or a start that never ends.

The history check ran once for 240 s against three founders on one busy machine. Eleven times, two or four nodes in new zones were added, two nodes of the cluster lost their disks as soon
as all were ready, and two to six were drained together and destroyed as each `drain` returned. It found no violation in 271,137 acknowledged spans. Newcomers were ready after 3 to 10 s, and drains took 3 to 9 s.
