# Numbers after a loss

`accept-loss` and `restore` go on from a log that may have lost its end, while other nodes still remember what that end numbered.
Release 0.1.0 added 2^40 to three counters of each surviving team. A lost team's number was given out again, and a node that held its
view applied the new team's changes to it: the lost team's key read the new team's spans.

Going through every other counter found these.

| Number | Who remembers it | What went wrong |
|---|---|---|
| Any, between the override and the leap | everyone | They were two steps, and the group served in between |
| Any, after a second loss | everyone | The same state plus 2^40 gives the same numbers again |
| A team's layout | writers, with the segments that they check resends against | A span sealed only in the lost end was taken for a resend, acknowledged and dropped |
| A job that survived | its worker | It could commit a segment that claimed deletions and marks of the lost end |
| A group's count of durable changes | the bucket, in checkpoints' names | A late upload of a lost leader could outrank the survivors' checkpoints |
| The roster's version | every node | One that had the same version of the lost roster never got the new one |

| Option | Why not, or why |
|---|---|
| A random mark in each view, sent with each request for changes | It mends views alone. Tails, checkers and caches are keyed by the same numbers |
| Random team numbers and jumps | 32 bits leave collisions merely unlikely |
| A checkpoint before a team's first key is given out | Creating a team would need the bucket, and the other counters would remain |
| **An epoch, claimed in the bucket** | Both commands need the bucket anyway, and it outlives every log |

An epoch owns 2^48 values of each counter and 2^16 team numbers of each group. The override appends the leap to the log together with the
new voters, so nothing can come between them. The leap gives up all jobs, and a part says which epoch's segments it was checked against.

The epoch also gives the override a Raft term that is above every earlier one, even when no voter is left to report those. That is what
lets a group with no copy start again from its checkpoint. Two operators could do that on two nodes at once, so every `accept-loss` is
passed to the first member that answers, which does one at a time.

Objects that a lost team had already uploaded stay in the bucket. No ledger lists them, but neither would one whose checkpoint was
missing by accident, and deleting on that evidence could not be undone.
