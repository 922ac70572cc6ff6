# Bug 23: A write that got a 503 was committed later, over a newer copy

Found by a model tester.

## How it showed

A gateway was cut off as it proposed a commit, and answered 503. The client sent the span again elsewhere, and then a new version with the same end time. From 13 s on, the first version stood again.

## Cause

With equal ends the later commit wins, and nothing bounded how late a commit could arrive.

## Fix

A commit names a sequence number that its gateway has seen. If it would replace a copy of equal end that was saved after that, it changes nothing (`ledger/settle.rs`). A gateway whose client still waits proposes the
same parts again with the newer number, and an abandoned commit dies.

The tester's sketch left a case: the client resends the *sealed* copy that stood before, which loses and leaves no trace, and the late commit then undoes that. So the ledger remembers such resends until the floor passes them. By then the late commit is below the floor.

Letting an overtaken span simply lose was ruled out. The rest of its request would be seen to come later, and yet its copy would not stand.

A model tester then found two costs. Large resends filled the team's allowance, so a part with over 512 leaves only its sequence number. And with 32 clients updating one span, 5% of writes starved, since each round has one winner.

For that, a request was made to lose on its second try if none of its spans would stand. This was wrong twice, as the next tester showed: its rival could be the very late commit that the rule is for, and two spans could lose to
two rivals, which no order explains. It was taken out again, and the starving was mended as [bug 119](bug-119-updates-starve.md).

## Cost

One more round of the ledger for a replacement of equal end whose earlier copy came through another gateway a moment before. Small resends count toward a team's identities for some seconds. `Commit` and the account each have a field of format 4.

## Test

`scenarios::resends::a_commit_that_arrives_after_its_refusal_replaces_no_later_copy` in the simulation, and `a_commit_undoes_no_request_that_it_has_not_seen` in the ledger's tests.
