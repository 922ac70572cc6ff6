# Bug 214: Idle TLS connections took five times their allowance

**Found by** a model developer, after a model tester's lead that connections and handshakes are not charged to the memory limit.

**How it showed.** An idle connection was taken to need 2 KiB. With TLS it needs 9.7, and 27 while a record has partly arrived. 13,760 of those took a node of 1 GiB to 417 MiB.
The 31,000 that it would keep come to over 800 MiB by that rate. A limit of 20,000 open files kept that from being tried, and the memory limit was not seen passed.
Handshakes are bounded by the lobby: 5,000 unfinished ones took 13 MiB.

**Fix.** With TLS, a connection counts as 12 KiB. The same 13,760 now take the node to 191 MiB.

**Cost.** A node of 1 GiB keeps 5,200 idle TLS connections, and closes the one silent longest beyond that.

**Test.** `idle_tls_connections_keep_within_the_memory_for_connections` in `faults/test_slow_clients.py`.
