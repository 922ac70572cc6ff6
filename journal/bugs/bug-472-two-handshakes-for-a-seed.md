# Bug 472: A distant seed under another name hid a wrong bucket

**Found by** a model tester, who tried to break the fix of [bug 301](bug-301-one-process-two-voters.md).

**How it showed.** With TLS and a virtual seed 70 ms away, a node with a mistyped bucket waited for its seeds. 0.3.0 refused to start. No release had it.

**Cause.** The node dialled the seed by name, failed, and dialled again for anyone, all within the 300 ms that a seed has.

**Fix.** Both start at once (`call_anyone` in `mesh/src/net/tcp.rs`). The second answer still counts only if the first has met another name, since a node that has withdrawn answers it too.

**Cost.** One more connection to each seed at a start, and to each voter in a restore.

**Test.** `a_call_to_another_name_takes_no_two_handshakes_in_a_row` in `mesh/tests/tcp.rs`.
