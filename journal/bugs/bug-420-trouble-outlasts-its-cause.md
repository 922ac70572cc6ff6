# Bug 420: the nodes' own checks outlasted a fault

A model tester found it. Both scripts showed it again before the fix.

| After a fault of 8 s | What was seen |
|---|---|
| 50 nodes, and a store that takes 80 reads a second | 20 s later the store got 1,490 a second, where it had got 23. Half of a client's reads failed |
| 130 nodes that use half of one core | A minute later the core was full, and all 88 requests failed |

## The store

| Cause | Fix |
|---|---|
| A failing test pinged every 250 ms | Once a second, as a passing one does. Only the three rounds that confirm a sickness are quicker |
| Each of four witnesses answered each question with eight pings | One whose own test is overdue, or that has just failed, says no untried. One that has just passed pings once (`health/witness.rs`) |
| A store of 300 ms set off those questions | They wait for one and a half times what the last ping took |
| Each question was a new connection | Only those about the links are |
| A node whose look at the bucket was under way took no relief from the leader, and under throttling one always is | It does if its ping has passed within 5 s |
| A node that was relieved went on retrying its look | It gives that up |

The first four left 352 reads a second, and the store still throttled. Four fifths of those were the looks, which the finder had not suspected: all nodes together need more than that store takes, so the leader's were too late
to relieve anyone. The fifth alone changed nothing. With the last, the store got 22 a second.

The finder proposed to count `SlowDown` as an answer. That was not needed, and a node that alone gets nothing else would then never stand aside.

## The CPU

| Cause | Fix |
|---|---|
| A node dozed only while it was relieved, ready and prompt, so trouble that all shared woke all | It dozes on without the bucket or a leader. Lateness wakes it only while most nodes are known to be prompt |
| One late echo was followed by four more | Not on a node that is late itself |
| A silent peer was pinged ten times a second by each caller | A caller that is short of CPU doubles the pause |
| Raft's timeouts were fixed, so starved voters deposed each other ([bug 88](bug-88-starved-nodes.md)) | Elections, barriers and "in touch" wait as much longer as the network's watchdog does, 2 s at most (`raft/patience.rs`) |

The first build with these did worse than the old one after a pause of 70 nodes. Another fix had just made nodes without a leader unready, which woke them, and had each of them query four groups.
Such a node now dozes, makes no such query while it is short of CPU or has just been paused, and rests for longer after one in vain (`members/touch.rs`).

## Cost

- A voter that is short of CPU replaces a frozen leader after up to 2.5 s, not 0.6. One whose connections are refused is replaced as before.
- A node that is sick for want of the bucket takes up to a second longer to return. If all others then lose the bucket too, it takes about 7 s to see that it is no longer the odd one out.
- A node that fails alone still costs its four witnesses eight reads each once, and then one every 5 s.

## What is left

The run of 130 nodes was not repeated with all of these, for want of an optimized build, and neither was that of a thousand. These are single runs of builds without optimization, on a busy machine:

| Nodes that use half a core, and the fault | Before | After |
|---|---|---|
| 56; the bucket hangs | 14 requests failed | none failed |
| 70; all pause | 183 failed, for about 30 s | 68 failed, nearly all in 15 s |
| 70; one zone pauses | 76 failed, within 15 s | 15 failed within 10 s. **In another run the core was still full after a minute,** and 7 of the last 82 failed |

Nodes whose weight is cut still wake, which may be what kept that core full.

With an optimized build, 80 nodes on one core then came through the pause of a zone in one run: 2 requests failed, and none after 15 s. Another run had nodes with a cut weight doze while most were late, and 16 failed, so that was not kept.
In a third the core was too full before the fault, as it was with 130 nodes.

A store that is smaller still stayed throttled ([bug 560](bug-560-looks-keep-a-tiny-store-throttled.md)).

openraft takes a command only within 300 ms of a heartbeat that a majority has answered, and that can't be stretched while it runs. Starved voters keep their leader, but it still turns commands back while their round trips are that long.
The test of a flood on starved nodes keeps its mark. An optimized build with all of the above tried two more changes, once each, while compilers ran on other cores:

| saved in 20 s | from 24 connections | from 200 |
|---|---|---|
| as it is | 319 | 1 |
| four places for a team and held refusals, [on a node that finds itself starved](../../experiments/starved) | 76 | 1 |
| a leader's lease of 2.5 s in place of 300 ms | 187 | 6 |
| both | 14 | not run |

So neither a steadier leader nor a narrow door is enough, and neither was kept. The nodes refused 60-90 requests of 260 KB a second on a fifth of a core. My guess is that this takes all that they have.

## Tests

In the simulation's `sickness.rs`: `a_bucket_in_trouble_gets_no_more_requests_from_tests_than_a_sound_one` (4,731 requests before, where a sound bucket got 306), `a_node_that_stays_without_the_bucket_costs_its_witnesses_few_requests`,
`the_nodes_own_looks_do_not_keep_a_small_store_throttling_after_an_outage` and `a_node_without_a_vote_or_work_dozes_on_while_the_bucket_or_the_voters_are_away`. In the mesh, `raft/tests/starved.rs`.
