# Bug 320: A key across teams was judged by the clock of the node that was asked

**Found by** a model tester, on real processes.

**How it showed.** A node with a fast clock listed no key, and answered a revocation with a 404, while the key read on through the others. A node with a slow clock let it read after its end.

**Cause.** The stored keys were filtered by the node's own clock, also for a revocation.

**Fix** (`views/across.rs`). They are judged by the [agreed time](bug-316-notes-dated-by-one-clock.md). A revocation looks among all stored keys, and needs no clock.

**Cost.** That of the agreed time. Revoking a key that has expired may now get a 200.

**Tests.** `a_key_across_teams_is_listed_revoked_and_ended_…` in the simulation's `retention/dates.rs`.
