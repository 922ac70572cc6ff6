# Bug 241: A download of over 11 minutes was cut once its segments were rewritten

**Found by** a model tester, on real processes.

**How it showed.** A trace of 89 MB was read at 103 kB/s, its team sent three more spans, and another trace was deleted at 750 s. It was cut at 770 s, 2 of 2. All four controls were whole.

**Cause.** `read/trace.rs` plans again at the download's sequence number, which `Snapshot::take` refuses below the cursors' horizon. It must: a rewrite may have dropped copies that were replaced since.

**Fix.** A reader with more to send proposes `Prolong` every 2 minutes, from a task of its own. That restarts the 11 minutes of each step of the horizon that would pass its snapshot.
The ledger keeps nothing new, so nothing has to be released when a node dies. Outlines and `/v1/unsealed` use the same reader, and `/v1/fields` reads all before it sends any.

**Cost.** A new command in format 4. The team's replaced copies stay stored until 11 minutes after its longest download, and its cursors last as long. Erasure does not wait for the horizon, so deleted and expired spans leave as before.

**Tests.** `a_download_keeps_its_snapshot_while_it_lasts_and_delays_no_erasure` in the simulation, and `the_horizon_waits_for_a_snapshot_that_is_being_read_and_for_no_earlier_one`.
