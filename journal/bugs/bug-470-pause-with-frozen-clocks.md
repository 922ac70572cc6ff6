# Bug 470: A pause in which the clocks stand still is not noticed

**Found by** a model tester, who tried to break the fix of [bug 312](bug-312-write-from-before-a-pause.md).

**How it showed.** As bug 312, but both of the node's clocks lose the 12 s, as in a paused virtual machine. libfaketime stood in for that. Ten of ten later versions were undone.

**Cause.** The node's own two clocks are the only evidence of a standstill.

**Fix** (`write/standstill.rs`). Every 30 s a node asks the root group's voters how long they have run, and it asks again before a request replaces a copy with the same end. If [any](bug-657-frozen-witnesses.md) has counted 0.5 s more than the node has, the node has stood still.

**Turned down.** The ledger's clock ticks once a second and runs slow, so it shows no short pause. Clocks in every reply would need another wire protocol, and a node has no earlier reading of a peer that it has not called.

**Cost.** One more round trip for such a write, which those that are under way together share. A pause that is noticed late refuses them for up to 2 s then. Nodes of 0.3.0 are no witnesses.

**Test.** `faults/scripts/frozen_clocks_hide_a_pause_from_the_gateway.py`, which fails without the fix.
