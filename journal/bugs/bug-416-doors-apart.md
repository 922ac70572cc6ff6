# Bug 416: One team's tables got other teams' counts refused

A model tester found it.

## How it showed

One team kept 18 tables of 0.4 CPU-seconds under way, and others sent 30 cached counts at once. The tester saw up to 132 of 240 get a 429. On nodes of one core, 15 did.

## Cause

A door had one number of places, one mean stay and one record of refusals. The tables narrowed it to two places, which left another team one. That team's wait was then worked out from the tables' stays.

## Fix

A team keeps the door as it is, and the others get a new one (`engine/src/door/doors.rs`), once all of this holds:

- It has most of the door's requests.
- The door is full, or requests stay or queue inside for longer than its target.
- No other team's requests have queued inside lately.

The team comes back when its door is empty and has forgotten the overload. A door's own arithmetic is unchanged, and a team that is alone meets the same door as before. The doors for top 20s and for writes work the same way.
With the fix none of the 240 was refused, at 1.3 times the unloaded median.

Places and means for each team inside one door were dropped on paper: a crowd of forty teams must still be narrowed together, and the hints would have needed the same split.

## A failed attempt

At first only a full door or a queue inside set a team apart. Six tables fill no door, so before the first had ended, 6 of 30 counts were still refused by how long it had stayed.

## Cost

Each new door lets in a whole burst before it has learned anything, so only three teams are apart at a time. `budget_limit` of a door's places is the sum of the doors in use.

In a burst of many teams, the largest is [refused sooner](../cost-of-the-fixes.md#why-the-large-burst-is-refused-sooner) than with 0.3.0.

## What is left

Teams that queue inside at the same time, with none having most requests, are a crowd. They narrow the common door for all. Beside three such teams, 29 of a fourth's 30 counts were refused.

## Tests

`one_teams_queue_takes_no_places_from_a_team_that_asks_in_parallel` and `a_team_comes_back_to_the_common_door_once_its_load_has_gone` in `engine/tests/engine/isolation.rs`.
`three_teams_queues_take_no_places_from_a_team_that_asks_in_parallel` there is expected to fail.
