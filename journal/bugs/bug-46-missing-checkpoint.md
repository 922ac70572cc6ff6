# Bug 46: `accept-loss` emptied a group whose checkpoint was missing, and stopped halfway at a corrupt one

**Found by** a model tester, on real processes.

**How it showed.** With one checkpoint missing, 3 of 6 teams were gone and it said "Gave up 0". With one corrupt, it failed for ever with a retry hint, after it had
forced the other groups, though the survivor had everything.

**Cause.** No checkpoint was read as an empty group, and each group was forced as soon as its own checkpoint had been read.

**Fix.** All checkpoints are read before the first change (`node/rescue/look.rs`). One that can't be read is not needed if the group has its majority, or if a survivor
knows a committed state with at least the number in its name. Otherwise the command stops with a 400 that names the group. `--give-up-group` then goes on with
whatever the survivors have.

**Cost.** A new option. A survivor that has restarted knows only its snapshot to be committed, so it may need the option though it loses nothing.

**Tests.** `losses::rescues::a_missing_checkpoint_stops_it_until_that_is_put_back` and `a_corrupt_checkpoint_that_the_survivor_has_passed_is_not_needed`, in the
simulation. Both failed before the fix. `a_group_that_is_given_up_by_name_…` covers the option.
