# Bug 470: A pause in which the clocks stand still is not noticed

**Found by** a model tester, who tried to break the fix of [bug 312](bug-312-write-from-before-a-pause.md).

**How it shows.** As bug 312, but both of the node's clocks lose the 12 s, as in a paused virtual machine. libfaketime stood in for that. Ten of ten later versions were undone.

**Cause.** The node's own two clocks are the only evidence of a standstill.

**Open; no fix was built.** The ledger's clock would show it, if a commit's refusal carried that.

**Test.** `faults/scripts/frozen_clocks_hide_a_pause_from_the_gateway.py`, which is expected to fail.
