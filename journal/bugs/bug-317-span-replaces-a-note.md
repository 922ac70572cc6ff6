# Bug 317: A write-only key could destroy an annotation, and block later ones

**Found by** a model tester, on real processes.

**How it showed.** A span with a note's start and span id replaced it. Later annotations of that name were acknowledged, and lost to the span's later end.

**Cause.** Notes and spans share their identities, and a span was refused only if it had the end of notes too.

**Fix** (`spans/src/note.rs`). The last 40 bits of a note's start are its trace's hash. A span after 2262 whose start has those bits is rejected, so none can have a note's identity.
The check for resends passes over such spans that are sealed already (`duplicates/mod.rs`), so they stay, and block nothing.

**Not chosen.** Rejecting every start after 2262 would refuse negative and random times, which senders do produce. A kind in the identity would change every index and the ledger's commands, and would work only after the format is raised.

**Cost.** One start time in 2^40 after the year 2262 is rejected. Nodes of 0.3.0 still take it, and such a span blocks its annotation until it is sealed. An annotation that was replaced before the upgrade must be saved again.

**Tests.** `a_client_can_send_no_span_with_the_key_of_a_note_…` in `note.rs`, and `a_stored_span_with_a_notes_key_…` in the simulation's `retention/kinds.rs`.
