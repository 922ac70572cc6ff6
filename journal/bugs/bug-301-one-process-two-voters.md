# Bug 301: One process voted under two names

**Found by** two model testers, on real processes.

**How it showed.** A node started on the IP address that another had had, while that one's DNS record was stale for 3 s. It then answered for both, and was a majority of three alone. One crash lost 19 to 35 acknowledged spans. A node that changed its `--host` from its IP address to its name did the same with no stale record: left alone, it answered for 6 of 8 teams.

**Cause.** The handshake proved the secret, but not who had answered. Votes, surveys, `may-stop` and `accept-loss` all counted a reply for the address that was dialled.

**Fix.** The listener sends its name under its proof (`mesh/src/net/handshake.rs`). Every connection starts in one function, which sends no call to another node than it meant (`net/peer.rs`). The address then counts as unreachable, and is resolved again at the next dial.

- **Beside 0.3.0.** The greeting has no spare byte, so both sides mark their nonces, which 0.3.0 takes for random. A listener of 0.3.0 sends no name, but it names itself when it refuses a call. So the dialer first calls a service that nobody serves (`net/earlier.rs`). None of this waits for a raise of the format.
- **Seeds** may be another spelling or a virtual address. The network remembers whom an address led to, and a node calls that one by its own name (`members/discovery.rs`). So a seed never counts as one more node, as it did in `accept-loss`'s list of those that answer.
- **Two questions go to whoever is there,** since any answer can only stop the caller: which cluster a seed belongs to, and whether a node runs without the bucket that `restore` is about to take.

**Turned down.** Having the listener hang up on a name that is not its own, as the testers suggested. A listener of 0.3.0 would not, and a seed's dialer would learn nothing.

**What stays.** A node of 0.3.0 doesn't say whom it means, so its own calls can still be misled until it is upgraded.

**Cost.** The name's bytes in each handshake, and one more round trip for each connection to a node of 0.3.0. A nonce has 24 random bytes in place of 32.

**Tests.** `faults/test_names.py`: its first two tests fail on 0.3.0, and the third keeps both kinds of seed working. `mesh/tests/tcp.rs` tries every lane. Its tests with a proxy called a node by the proxy's address, so those nodes now go by that address.
