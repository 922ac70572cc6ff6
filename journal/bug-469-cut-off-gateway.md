# Bug 469: A gateway that was cut off lets an abandoned write undo a later version

**Found by** a model tester, who tried to break the fix of [bug 312](bug-312-write-from-before-a-pause.md).

**How it shows.** A node loses its links for 2.3 s. A client behind a proxy gives up after 2 s, and saves a later version elsewhere. When the links return, 16 of 16 go back to the abandoned one. 0.3.0 does the same.

**Cause.** When the ledger says that a commit was overtaken, the gateway proposes it again, however old the request is. Only the node's own standstills stop that.

**Open; no fix was built.** Doubting every request of over 0.5 s would refuse a large write that replaces a version saved earlier through another gateway, since the gateway's last sequence number may be old.
A slow request could ask for a new number early, and keep to that over all its tries.

**Test.** `faults/scripts/cut_off_gateway_undoes_a_later_version.py`, which is expected to fail.
