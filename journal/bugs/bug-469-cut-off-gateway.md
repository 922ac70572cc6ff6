# Bug 469: A gateway that was cut off lets an abandoned write undo a later version

**Found by** a model tester, who tried to break the fix of [bug 312](bug-312-write-from-before-a-pause.md).

**How it showed.** A node loses its links for 2.3 s. A client behind a proxy gives up after 2 s, and saves a later version elsewhere. When the links return, 16 of 16 go back to the abandoned one. 0.3.0 does the same.

**Cause.** When the ledger says that a commit was overtaken, the gateway proposes it again, however old the request is. Only the node's own standstills stop that.

**Fix** (`write/horizon.rs`). Whatever has held a request up, it replaces only copies that were saved until 0.8 s after it arrived. Its first proposal has seen nothing, so one that meets no copy with an equal end costs no more than before.
One that is overtaken within that time goes on. A slower one asks the group's voters when the copies that it would replace were proposed (`write/timeline.rs`).
They note that five times a second, outside the replicated state, so it works before the raise. The first form of this had [bugs 542](bug-542-unrelated-resend-refuses-a-slow-update.md) and [544](bug-544-waiting-in-line-lets-a-write.md).
It also forgot after 15 s, and before the raise it let a request pass if no voter answered. Voters now remember for longer than an upload may take, and what they don't know counts as later.

**Turned down.** Doubting every slow request refuses a large write that replaces a version which another gateway saved earlier. Having each slow request ask for the sequence number adds calls just when the cluster is overloaded, and refuses updates during every election.

**What stays.** A client that gives up within 0.8 s is not covered. Its two writes look just like those of two clients that both wait, and refusing the earlier of those would refuse all updates that overlap.
A request that is pipelined behind a slow one counts from its turn, since the node does not see when its bytes came. And voters of 0.3.0 can't tell, so a request passes while only those answer.

**Cost.** A write that replaces a copy with the same end takes two proposals, as it mostly did behind a balancer. Of two such writes that overlap, the earlier gets a 503 if it is over 0.8 s older and commits last.

**Tests.** `faults/scripts/cut_off_gateway_undoes_a_later_version.py`, and `test_a_slow_write_…` in `faults/test_standstills.py`. Both fail without the fix. `test_a_write_that_is_given_up_at_once_…` there is expected to fail.
