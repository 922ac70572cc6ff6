# Laggards, and keys that a coordinator vouches for

**A node that stays slower than most neither leads nor coordinates, and a reader's key no longer waits for one leader.** Neither has run at full size yet.

## The problem

In the [main job](limits-at-full-size.md) of `372ccfbf`, pages spent these times outside the store. They are in ms, over the 2,700 top 20s of five bursts.

| | median | 90% | 97% | 99% | most |
|---|---|---|---|---|---|
| All of a page | 240 | 391 | 523 | 688 | 2,041 |
| Before its node began | 13 | 46 | 102 | 217 | 790 |
| Routing | 6 | 23 | 65 | 166 | 459 |
| The barrier | 0 | 24 | 49 | 150 | 961 |

The second row was first put down to slow gateways. But it follows the team and not the gateway, and its median fell from 23 ms in the first burst to 8 in the fifth.
It is the lookup of the key. A node gets six searches in a burst, from forty teams, so most bring a key that it has not seen. Each asked its group's leader, and some again for the team's name.
A late leader therefore cost such a search twice. In the fifth burst ten pages of three teams waited 550-960 ms in the barrier, and four others 550-790 before they began.

The counters of another run show who led. These are means over 90 s of ingest and bursts.

| | cores taken by its host | speed | delay, ms | least weight |
|---|---|---|---|---|
| The median node | 0.27 | 0.78 | 4 | 16 |
| Four leaders | 0.54-0.76 | 0.61-0.67 | 8-12 | 15-16 |
| Four other leaders | 0.05-0.11 | 0.85-0.89 | 2-3 | 16 |

A host starves the same machine for minutes. A [weight](node-score.md) is cut only after ten late reports in a row, since writers then move, and a leader hands over only under half of it. So these four led on.

## What changed

The root leader keeps a mean of each node's reports over about ten seconds. A node under 0.85 of the median speed, and 1.5 times as late as the median, is a *laggard* until it has 0.92 again. At most a fifth are.
The list goes out with the replies to heartbeats. A laggard hands its groups to a voter that is none, passes its searches on to another coordinator, and leaves segments with several owners to the others. None of that moves a table or a writer.

A gateway asks one of the team's coordinators about a new reader's key, beside the ledger, and takes the first that knows it. That is as safe as remembering a key: it only decides whose turns a request takes, and the read is checked after its barrier.

| Other designs | Why not |
|---|---|
| Cut weights sooner | It moves writers, which store their traces' text again. A fifth of all weight once went that way in ordinary ingest |
| A barrier by a majority of followers | A follower can't tell whether its last entries are committed. A busy team always has some, and the resting followers lack them, so the reader would have to finish their replication. That is an election |
| A leader's lease | Safety rests on no clock, and a lease does not help while the leader itself stalls |
| Every node fetches all keys | Every node would call every leader, and still lack new keys |
| Keep the list in the roster | It is advice, and needs no agreement. The price is that a new root leader begins with none, for some ten seconds |

## What is known, and what is not

The simulation shows both mechanisms (`a_laggard_keeps_its_weight_but_neither_leads_nor_coordinates`, `a_gateway_that_has_not_seen_a_key_does_not_wait_for_the_leader`). One machine has no host that starves some nodes, so the gain is not measured.
A leader that stalls suddenly still holds its group's barriers until an election, which takes 450-600 ms.

**Not every stall is the host's.** In that other run, nodes were taken for silent by 20-60 peers in just the seconds in which one dear page read 50-150 MB/s there. The tunnel then took a core, and the node's messages fell to a quarter.
A page's reads passed no window. They now do, past 8 MB on a node.

The event loop still runs writes' steps. [A thread for them](front-threads.md) was not built.
