# Bug 398: A waiting search on a node without a majority got neither its match nor a 503

**Found by** a model tester, on real processes.

**How it showed.** Its node was cut off, and the others saved a match. It got an empty 200 after 25 s.

**Cause.** When no voter could tell whether the team had changed, the node kept asking.

**Fix** (`read/changes.rs`). Two failures in a row count as a change, and so does a round across teams that fails or takes 1.5 s. The search that follows passes a barrier, or gets its 503.
A voter that only holds too many calls says so, and that is no failure.

**Cost.** A slow election makes waiting searches run once more.

**Tests.** `following::a_waiting_search_is_refused_once_its_node_has_no_majority`.
