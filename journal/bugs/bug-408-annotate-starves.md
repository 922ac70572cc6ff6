# Bug 408: `annotate` and `import` starved beside other writers of the same annotation

**Found by** a model tester, on real processes.

**How it showed.** Four clients keep updating one annotation. Both commands end with a 412, and an import of 2,000 saves none.

**Cause.** The commands name a revision, and so have to send each request again. A single span's next try inherits its place in line by its content. A note's content has the time of its try, so it gave its place up. And `import` did not halve a batch of annotations.

**Fix** (`ledger/account/turns.rs`, `cli/import/sender.rs`). Such a commit has a hash of the note's value, by which the next try inherits the place. That holds up others only from the second try on, so a client that takes one 412 and sends something else does not wait behind itself.
Annotations are halved by the code that halves spans.

**Turned down.** A gateway could give the next try the same time, which needs no new format. But behind a balancer each gateway would leave a place of its own, and each of those holds up the annotation's writers for 2 s.

**Cost.** Two fields in format 6.

**Left.** Until the format is raised, the contested annotation itself can still starve, as `faults/test_before_the_raise.py` shows.

**Tests.** `an_annotation_that_names_a_revision_…` in the simulation, and `faults/scripts/annotate_command_never_gets_its_turn.py`.
