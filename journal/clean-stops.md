# Stops and starts

## The problem

An old disk looks like a current one, so four of five voters waited for the fifth even after a clean stop of all ([bug 20](bugs/bug-20-four-of-five.md)). With 45 voters, and one machine in a hundred
not coming back, some group would wait after 36% of full stops. And nothing told an operator whether a node could stop now. Two people, or a person and a script, could each see a healthy cluster and stop a node.

## Knowing that a disk is current

| Option | Why not, or why |
|---|---|
| A setting that trusts disks | Trusting them [failed 18 of 40 random runs](raft-recovery.md) |
| A mark on the disk, removed at the start | A copy of the stopped disk has it too |
| A token that is also in the bucket, and deleted there at the start | A put that lands late brings it back |
| The same, spent by a conditional put, and **every** start spends or voids it before it votes | Safe, but no node could restart during an outage of the bucket, which works today. A node on an older disk does not even know that there is a token |
| **The same, but only a start that relies on it waits for that. Any other start voids it through the peers** | Needs the argument below |

The token (`ledger_client/clean_stop.rs`) has each group's vote, the end of its log and its tenure, taken after the last fsync. A member whose files match, in the one process that spent the token, reports itself as *current*,
and goes on in that tenure. The survey counts it as it does a running member. Nothing else in [recovery](raft-recovery.md) changes: it still fences off the silent, and takes on the best log.

## Why a token that was never spent is no danger

Suppose that a node stops, its disk is copied, it starts without the bucket or on another disk, votes, and then gets the copy back. The token is still unspent. Call such a node *revived*.

Its start in between was an ordinary recovery, which claimed a later tenure. That was let through in one of two ways: every voter answered, or a majority of *other* voters answered that were running or current.
Either way a majority without the node has learnt of that tenure, and keeps it in memory, in its token and on its disk.

A later survey that passes only thanks to the revived node has a minority of silent and doubtful voters. So one of that majority answers and is trusted. If it is not revived itself, it knows the later tenure, and the survey doubts the node.
If it is, take the revived node whose recovery came first. All that it heard were then still in the lives that their tokens describe, so their tokens have its tenure, and it is doubted. That makes it one of the doubtful, and the same holds for the next.

This is an argument and a simulation, not a proof.

| What else could revive one | Why it doesn't |
|---|---|
| A late put | Both records are only ever created. A late one can at most spend a token |
| Two machines on copies of one disk | One put wins. The other machine recovers as usual, and supersedes the first |
| A part of the folder is put back | The vote or the end of the log differs |
| A backup of the bucket from before the stop | It lacks the stop's record |
| A majority whose loss was accepted starts again | The record has the last epoch that was claimed. Without that, tokens would have removed a guard: such a majority used to wait for the others |

**What it can't see:** a disk from one stop together with a copy of the bucket that was made during that same stop, [unless a start on the other copy could write to both](bugs/bug-338-old-folder-after-a-move.md).

## May it stop?

| Option | Why not, or why |
|---|---|
| Answer from the status | Two who ask at once are both told yes |
| A lease that runs out | A stop that comes late is then unguarded, and safety would rest on a clock |
| Check only today's voters and holders | The next extent may choose any nodes that are up, and so all that were told yes |
| **Reserve the node's run in the roster, at the version that was judged** | It needs no release: a new run is not reserved, and counts as failed until it says that it is ready. One that is never used must be cancelled |

A node that is down and has neither a vote nor an extent is not counted, or a cluster of a thousand would never allow a stop.

## A stopping node

It used to seal first and hand over afterwards, so in an outage of the bucket it handed over nothing, and nobody heard that it was leaving. It now counts as [sick](health.md) from the signal on, which already hands over groups and has the others pass a node over.
The last nodes of a full stop have no majority to seal with. They waited 8 s for one, and a supervisor would often have killed them before their tokens were written.
