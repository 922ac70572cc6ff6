# Bug 211: A slow download got other teams' counts refused

**Found by** a model tester. The fix of bug 171 made it.

**How it showed.** On a disk of 200 MiB, one team slowly read a span whose JSON is 240 MB. Another team's count of 40,000 values got a 503 meanwhile.

**Cause.** The download's file counted as a search's. It could take all of their room on the disk and of their 4 GiB, and keep it for hours.

**Fix.** Downloads have their own account in `cluster/src/base/space.rs`, and between them a quarter of the room that searches could have. A waiting chunk keeps a sixteenth of its file's size in memory, so a team's share also
bounds JSON that is six times as long as its span.

**Cost.** A span that finds no room waits in memory, as before bug 171. With under 5.4 GiB of room, downloads can still leave searches less than their 4 GiB, though three quarters of what there is.

**Tests.** `a_slow_download_leaves_room_on_the_disk_for_other_teams_counts` in `faults/test_large_inputs.py`, and `aside::tests`.
