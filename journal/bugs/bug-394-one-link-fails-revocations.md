# Bug 394: one broken link failed revocations and flushes

A model tester found it. At the link's ends they got a 503 after 10 s, and both ends failed `/readyz`.

**Cause.** The call for a checkpoint went straight to the leader. Readiness wanted the leader's own heartbeats.

**Fix.** That call goes through another node if it has to (`members/detour.rs`). `/readyz` passes a node that has been ready with a group, and whose query reaches the leader another way.
What nodes ask each other, as before a stop, still counts such a node as unready, since its vote is missing.

**Cost.** `/readyz` on a node without a leader takes up to 400 ms more.

**Test.** `the_end_of_a_broken_link_revokes_flushes_and_is_ready` in the simulation's `administration/access.rs`.
