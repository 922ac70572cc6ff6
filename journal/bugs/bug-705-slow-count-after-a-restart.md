# Bug 705: a count in volumes is slow just after a restart beside a slow store

**How it showed.** The simulation allows any request 5 s. With all nodes just restarted and a store at 200-600 ms, a count was answered rightly after 7.2 s. The scenario had passed before pages began to wait for volumes and before maps were fetched first.

**Cause.** Not known. One searcher took 6.8 s for five rounds and 19 requests, which should take under 3 s. Its reads probably waited in the scans' window behind the tables that it was fetching.

**State.** Open. The scenario keeps its timing and its limit, and is expected to fail. The same steps with the store at its usual speed are a second test, so that building through restarts stays covered.
