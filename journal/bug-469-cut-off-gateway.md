# Bug 469: A gateway that was cut off lets an abandoned write undo a later version

**Found by** a model tester, who tried to break the fix of [bug 312](bug-312-write-from-before-a-pause.md).

**How it showed.** A node loses its links for 2.3 s. A client behind a proxy gives up after 2 s, and saves a later version elsewhere. When the links return, 16 of 16 go back to the abandoned one. 0.3.0 does the same.

**Cause.** When the ledger says that a commit was overtaken, the gateway proposes it again, however old the request is. Only the node's own standstills stop that.

**Fix** (`write/horizon.rs`). Whatever has held a request up, it replaces only copies that were saved until 0.8 s after it arrived. Its first proposal has seen nothing, so one that meets no copy with an equal end costs no more than before.
One that is overtaken within that time goes on, and has 0.8 s more for each round, since it keeps its place in line and later versions wait behind it.
A slower one asks the group's voters how far the team had come by then (`write/timeline.rs`). They note that five times a second, outside the replicated state, so it works before the raise.

**Turned down.** Doubting every slow request refuses a large write that replaces a version which another gateway saved earlier. Having each slow request ask for the sequence number adds calls just when the cluster is overloaded, and refuses updates during every election.

**What stays.** A client that gives up within 0.8 s is not covered. Nor is a copy that is over 15 s old when the request commits, a request that was pipelined behind a slow one, or a group whose voters all run 0.3.0.

**Cost.** A write that replaces a copy with the same end takes two proposals, as it mostly did behind a balancer. Of two such writes that overlap, the earlier gets a 503 if it is over 0.8 s older and commits last.

**Tests.** `faults/scripts/cut_off_gateway_undoes_a_later_version.py`, and `test_a_slow_write_…` in `faults/test_standstills.py`. Both fail without the fix.
