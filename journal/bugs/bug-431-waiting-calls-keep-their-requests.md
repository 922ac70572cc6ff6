# Bug 431: Waiting MCP searches passed the memory limit

**Found by** a model tester, on real processes.

**How it showed.** 3,000 calls waited, each with a cookie of 60 KB and an id of 125 KB.

**Cause.** A waiting search was weighed by its arguments alone. It also keeps its head, its connection's buffer, MCP's empty reply, its snapshot and its teams' names.

**Fix** (`api/follow.rs`). All of those are charged. The head is measured at the socket, since padding takes room too. What searches keep beyond 8 KiB has a bound of its own, so large ones take no seats from ordinary ones.

**Cost.** A node lets fewer large searches wait: 128 MiB of them, and 96 of one team or key across teams.

**Tests.** `following::a_waiting_search_is_charged_for_all_that_it_keeps_of_its_request`, and `each_length_of_the_searches_that_wait` in `reservations`.
