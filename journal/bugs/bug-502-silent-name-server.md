# Bug 502: a silent first name server kept nodes apart

A model tester found it. While each lookup took 5 s, nodes that go by names made no new connections, so a pause of one second put a node out for good.

**Cause.** A dial has 3 s, its lookup included, and no answer was remembered. Each dial also left a thread waiting for the name server.

**Fix.** A name has one lookup at a time, which outlives its dial (`mesh/src/net/names.rs`). A dial waits for it until it is 100 ms old, and then goes where the name last led. It does so too if the lookup fails.
The handshake proves the peer's name, so an old address can only fail.

**Cost.** A peer whose name has been removed is dialled at its last address, which may take half a second to fail where the lookup failed at once.

**Left.** A process that has never looked a name up must still wait for the first answer, and its calls fail meanwhile.

**Tests.** The unit test of `names.rs`, and the script `dead_first_name_server_keeps_nodes_apart`.
