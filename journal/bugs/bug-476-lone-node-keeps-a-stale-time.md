# Bug 476: A node without a second clock kept to a wrong time, and refused annotations without the bucket

**Found by** a model tester, on real processes.

**How it showed.** Beside a dead node, annotations got 503s while the bucket hung. After one wrong date all later ones were dated by it, and a retention removed them.

**Cause.** The [agreed time](bug-316-notes-dated-by-one-clock.md) fell back on its own last answer, which it thereby renewed. Without one it needed the bucket.

**Fix** (`members/clocks.rs`). A node remembers only a time that most members agreed on, or itself and the bucket. That chooses between its own clock and the bucket's. If the bucket is silent, the later of its own and the remembered time counts.

**Cost.** Such a node waits up to 1 s for a silent bucket, once per reading.

**Tests.** `a_node_without_a_second_clock_…` in the simulation's `retention/dates.rs`.
