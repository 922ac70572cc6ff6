# Bug 400: The deletion of any other trace broke an export

A model tester found it. A trace that was not in the export was deleted, the log was sealed, and the connection broke after 40 of 800 spans.

**Cause.** A reader of several traces failed whenever the team's count of deletions had changed.

**Fix.** [The stream](bug-346-deletion-cuts-a-list.md) counts what it has still to send, and fails only if some of that is gone.

**Test.** `several_traces_are_of_one_snapshot_and_fail_only_for_what_they_need` in the simulation's `snapshots/streams.rs`.
