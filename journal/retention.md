# Whose clock expires a span, and what a longer retention does

Release 0.1.0 had one cutoff for each team, which only rose. The node that took `team retention` set it from its own clock, and the
group's leader moved it on. That failed in three ways, all reproduced: a clock 40 days ahead destroyed fresh spans at once; every later
write was then acknowledged and dropped, for 40 days; and after `30d` and `forever`, old spans that had never been sent were dropped too.

## The time

| Option | Why not, or why |
|---|---|
| The leader's clock, with the limit of twice real time from the start | A first retention would take years to reach its cutoff |
| The bucket's clock, from an object's modification time | Retention would stop with the bucket, and the test store is just another process on the same machine |
| Clock readings in heartbeats | They reach only the root leader, through deputies and up to two seconds old, and the result would need a way back |
| **Ask up to five members** | Five small calls a second for each group that has a retention, and none for the others |

A plain median is not enough when a node is down: of two readings, neither is a majority. So the result is two bounds. The cutoff rises
only to a time that most clocks have reached, and falls only to one that most have not passed. With one of three down and another
wrong, it stands still. Setting a retention is refused then, because a cutoff that starts a day late takes a day to catch up.

The limit of twice real time stays. Clocks that follow one time server go wrong together, and no vote notices that. Only [a stop](bugs/bug-93-expired-during-a-stop.md) is made up for at once.

## A cutoff that moves back

Expired copies may stay in storage for a day, so lowering the cutoff would show them again.

| Option | Why not, or why |
|---|---|
| Refuse to lengthen until they have left storage | The operator who has just made a mistake would wait longest |
| Keep former cutoffs, and test each row against them in searches | It puts a second test into every fast path that counts whole blocks |
| **Keep former cutoffs, and close the team's extents when one is added** | Every extent and segment then has a single cutoff, which a search already has as its start time |

A former cutoff covers the copies saved up to one sequence number. Any job that writes a later copy has seen it, and drops what it
hides. So a segment's last sequence number alone says which cutoff applies, and a segment needs no new field. A former cutoff is dropped
when the present one passes it, so the list grows only while each new retention reaches further back than the last.

An expired copy must also not settle a resend, or the span that is sent again would lose to a copy that nobody can see. The ledger
ignores such copies, whether it remembers them itself or a writer found them in a segment.

The ledger remembers the cutoff with each recent request. A commit that Raft delivers twice is thereby told the same number of rejected
spans, even if the retention changed in between.
