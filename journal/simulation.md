# Simulating whole clusters

## The problem

The promises break, if they do, where two or three faults meet within milliseconds. Real processes give a few hundred
faults an hour and no way to see one twice. `crates/cluster/tests/simulation` runs real nodes, with the real index,
ledger and Raft, on simulated disks, network and bucket.

## How a node is killed

The code spawns tasks freely, so a crash must stop tasks that nobody has a handle on. Each process is therefore a paused
Tokio runtime of its own, stepped in turn; a crash drops it. That is turmoil's idea, but turmoil simulates sockets, and
our seam is whole calls and a disk. It was not tried. A crash can fall between any two messages, disk writes or store
requests, because a process dies by a countdown of such steps.

Exact replay took three fixes, none of them in the product:

- `watch` channels wake their receivers in random order. Only `--cfg tokio_unstable` lets a runtime be seeded.
- A dropped runtime drops its tasks in an order that depends on process-wide task ids, so a seed replayed differently
  when other tests ran beside it (3 of 12 seeds). Nothing that happens on drop may draw chance or wake the test.
- Each runtime's clock starts at the real time of its creation. Asking a node whether it is ready from the test's own
  runtime compared two clocks, and looked exactly like a Raft liveness bug in 17 of 24 seeds.

## How answers are judged

Clients can't see sequence numbers, and a request that failed may be saved later. So every request carries a marker span
of its own. A search that finds all markers tells its snapshot, and bounds when each request was saved. Any other read
must equal a brute-force scan of some snapshot within those bounds; the checker tries each. No read has yet had too many
undecided requests to be judged. Every reply, refusals included, must come within 5 s unless its node was paused.
The key check is timed apart from the request.

After healing, every node must take writes. A quarter of the runs wait until the bucket holds exactly the listed objects
and no log file is left. Each then ends with a restore from a copy of the bucket, the loss of a minority, or the loss
of all but one node and the override.

## What it found

No run has lost, repeated or hidden an acknowledged span. It found these, all fixed. The runs of 600 had a
brute-force stand-in for the index.

| found | how often | cause |
|---|---|---|
| searches ended after up to 9.7 s | 18 of 600 seeds | each wait had a limit, and their sum had none |
| the same, for a search passed to another node | 1 in about 4,000 | only the coordinator kept the deadline |
| the status counted too few spans | 35 of 600 | marks of purged traces were never retired |
| a node never joined | 2 of 600, and a scenario | all of its seeds had been replaced |
| a node ran with the wrong number of groups, or divided by zero | 3 of 4,000 | its copy of the charter had no checksum |
| a team stayed in repair after the override | 6 of 2,000 | the survivor dropped an extent that its old log had not reached, and then a checkpoint listed it |

Three kinds of stuck run were limits of the design, and the simulation now does what an operator would:

- With three voters, one destroyed and a second restarted, the group waits for the override (about 3% of runs). The run
  then requires that the override loses nothing.
- So does a group in which one founder has stored nothing yet and another has lost its disk.
- A drain waits if the only other node that could take the seat is dead. Draining that one too ends it.

A wrong guess: from reading the code I expected a power cut to leave a growing group in joint consensus for good. A
sweep of 104 instants never showed it, because openraft adds a single voter without a joint step. The fix was dropped.

## The long run

22,000 seeds: 16,000 after the last fix above, and 6,000 on the code of twenty minutes later. Together they had 304
simulated hours, 386,551 faults, 4.4 million acknowledged requests and 1.8 million judged reads. None broke a promise.
Two of the 16,000 stuck on the first limit above, in the opening seconds, where the simulated operator did not yet act;
both pass now that it does.

A thousand seeds took 55 to 141 s on 8 threads of a busy shared machine, at `opt-level = 3` with debug assertions
on, except for openraft's `validit` checks, which were about 40% of the profile. The default test run keeps them.

## Each guard, removed

Each was switched off alone. The last column is the random seeds that failed, of 100 or (marked *) of 150.

| invariant or trap | guard removed | scenario that fails | seeds |
|---|---|---|---|
| 1 | wait for a majority of replicas | `no_acknowledgment_without_a_majority_of_replicas` | 15* |
| 1 | fsync the journal | `an_acknowledged_span_survives_a_power_cut_to_all` | 18 |
| 1 | an uncommitted batch has no sequence number | `a_batch_that_was_never_committed_stays_invisible` | 100 |
| 2 | a closed extent takes no commit | `a_closed_extent_takes_no_more_commits` | 28 |
| 2 | only a listed job swaps | `a_sealer_that_was_presumed_dead_cannot_swap_too` | 0 |
| 2 | fresh object names | 16 scenarios; the bucket refuses a second content | 98 |
| 3 | a holder has every batch (both checks; the index's alone suffices) | `a_holder_that_lacks_a_batch_says_so` | 87* |
| 4 | a cursor names its snapshot | `a_cursor_keeps_its_snapshot_through_…` | 97 |
| 4 | replaced copies stay above the horizon | the same | 49 |
| 4 | a cursor below the horizon is refused | `a_cursor_lasts_ten_minutes_and_then_expires_…` | 0 |
| 5 | read-index, rather than trust in leading | `a_node_that_is_cut_off_refuses_…` | 34 |
| 5 | a barrier is shared only if it began later | `a_search_does_not_share_a_barrier_…` | 2 |
| 5 | a tick counts two seconds at most | `a_cursor_keeps_its_snapshot_through_…` | 0 |
| 5 | retention distrusts the wall clock | `a_wall_clock_that_jumps_ahead_expires_nothing` | 5 |
| 5 | checkpoint before deleting | `nothing_is_deleted_while_the_stored_checkpoint_needs_it` | 0 |
| 5 | a sweep spares listed jobs | `a_sweep_spares_the_uploads_…` | 2 |
| 5 | the sweep itself | `a_sealer_that_was_presumed_dead_…` | 6 |
| 5 | plan again when data has moved | `a_search_whose_extent_is_sealed_under_it_plans_again` | 0 |
| 5 | flush waits for a checkpoint | `all_that_was_flushed_can_be_restored_at_once` | 37 |
| 5 | a merge leaves unsealed replacements unapplied | `a_restore_brings_back_a_span_…` | 11 |
| 6 | page checksums | `a_corrupt_or_missing_object_gives_an_error_…` | 0 |
| 6 | journal checksums | none here; three tests in `crates/mesh/tests/journal.rs` | 0 |
| 6 | the charter's checksum | `no_damage_to_its_copy_of_the_charter_…` | 2 |
| resends | settle against recent identities | `racing_resends_leave_one_copy` | 100 |
| resends | the later end stands | the same | 100 |
| resends | settle against sealed copies | `a_resend_meets_its_copy_however_long_…` | 97 |
| resends | the floor rises only over sealed batches | the same | 0 |
| resends | reject a check below the floor | `a_check_against_old_segments_is_rejected` | 3 |
| resends | a repeated commit counts once | `a_commit_that_is_proposed_twice_counts_once` | 0 |
| resends | a deleted trace stays deleted | `a_retry_does_not_revive_a_deleted_trace` | 98 |
| revival | a swap retires only the marks it applied | `a_merge_does_not_revive_…`, `a_seal_does_not_revive_…` | 99 |
| old disk | survey the others before voting | `an_old_or_empty_disk_does_not_make_a_majority` | 2* |
| old disk | an empty disk is no witness | the same | 1* |
| old disk | not ready while it lacks batches | `a_node_is_not_ready_until_what_its_disk_lost_is_safe` | 7* |
| old disk | a restarted holder closes its extents | the same | 0 |
| tiny spans | stage large requests | `a_request_of_very_many_spans_is_staged_…` | 0 |
| tiny spans | a commit counts its staged parts | `a_staged_request_whose_parts_were_dropped_…` | 0 |
| promise 4 | one deadline for a search | `slow_steps_do_not_add_up_to_a_late_refusal` | 4* |
| joining | the root's voters are noted in the bucket | `every_founder_can_be_drained_under_load` | 0 |
| purging | retire a purged trace's marks | none | 5 |

The lesson is in the last column. At first the random runs missed even "acknowledge before the majority" in all of 100
seeds, and the three old-disk guards too: uniform faults rarely leave a span on a bare majority, unsealed, just as the
right disk is lost. A compound fault that aims at that (`Ambush`) caught all four. A third of the guards still fall only
to a staged scenario, so a clean random run says less than its size suggests.

## What it doesn't cover

Threads, real sockets, memory limits, the disk cache, multipart uploads and the HTTP layer. Spans are a few words long.

## Zones and roles

Placement had only unit tests, which passed. The first scenarios with zones lost an acknowledged span, twice.

- Holders were chosen by health first and by zone second. While a zone was down, a new extent had three of five copies in another,
  and kept them after the zone's return.
- Worse, a few lost calls made the other zones' nodes suspect, and the next extent had all three of the writer's zone.

In both, the three could acknowledge alone. Sealing such extents once a better placement exists would have closed only the first.
Now a zone's limit outranks health: the list is filled with a node that is down rather than with a third from one zone. That costs
an extent one spare holder during a zone's outage. The limit gives way only when the roster lists so many nodes as down that no
majority would be left.

The scenario with roles found that others filled in only for nodes that were missing from the roster, not for those that were
down. With the three compactors off, nothing was merged, and no deleted trace left the bucket.

## When the simulated operator may step in

The operator could accept a loss whenever a machine had been destroyed, which would have hidden a cluster that one dead node stops.
Now it may only if more than a minority had failed at once: a node that is ready again, or a destroyed one that has been drained, no
longer counts. 2,000 seeds pass with that, and use the override 66 times. The history is checked after it as after any other run.

In those a voter restarted while another was dead, and waiting is right: the survivor can't tell that the dead one didn't commit
something with the restarted one, whose disk may be old. Shrinking a group to two voters after `--replace-after` would let one of
them restart unaided (not built), but would stop service if the third was only cut off and a second then died.

A lost disk in the first two seconds still permits the override. With every seed made to fail during founding, 8 of 5,000 needed
it, each with founders that had not yet stored a log and so look wiped. In 6 the cluster could already have taken writes. In 2 it
could safely have started afresh, which was not built: the window is one round of recovery in a cluster's life.
