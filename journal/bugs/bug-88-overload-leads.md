# Bug 88: Three places where teams were served in order of arrival

A model tester found these by reading, and had no time to try them.

| Lead | On real processes | Outcome |
|---|---|---|
| One team's stalled uploads fill the lobby, which closes whichever connection has been silent longest | Shown: 1,200 refused uploads got another team's half-sent search closed | Fixed |
| Look-ups of one revoked key take all room for look-ups | Not tried | [Fixed](bug-82-work-before-the-door.md) |
| A node's room for calls is shared by all teams, and is smaller than what one team's lane may hold | Not shown | Left as it is |

## The lobby

It now knows each connection's team, and closes the longest silent among the teams that have at least an equal share of it. All without a known key count as one team.
That costs each request one more hash of its key, or two for a key that may only write.

The tests are `one_teams_stalled_uploads_get_no_slow_request_of_another_closed` in `faults/test_slow_clients.py`, and a unit test of `lobby.rs`.

## Room for calls

One team flooded three nodes on three cores with distinct text: 200 KB a request and 600 at a time, then 1.5 MB and 120 at a time. Most of that was refused. Six other teams wrote on the same lanes,
and none of their 1,078 writes was refused. Their median went from 6 to 20-24 ms and from 7 to 8-9 ms, and the longest took 265 ms. Whether the room ever filled was not measured.
