# Bug 457: The chart's job passed a pod that had rejoined

**Found by** a model tester, who tried to break the fix of [bug 313](bug-313-chart-removes-undrained-pods.md) on real nodes.

**How it showed.** A drained pod restarted while the next was drained, and so was a member again. The job succeeded.

**Cause.** It went once through one status.

**Fix.** It asks again after each drain, until no member is past the new number. A pod can still restart in the seconds between the job's end and its removal, which is one failure.

**Cost.** None.

**Test.** In `check_fewer_nodes` of `deploy/check/check.py`, the first drain has no lasting effect.
