# Bug 520: a transcript dropped what another speaker had also said

A model tester found it. A user's "yes" was missing if the agent had ever said it, and so was the second of two equal votes. The rewrite for bugs 351 to 354 had caused it.

**Cause.** Any earlier answer made an input count as passed on. Two overlapping calls were taken for one by their last message alone.

**Fix.** An agent's turn always shows its input, and only an inner step passes on an older answer. Calls side by side are one only with the same id, or else the same whole input and model.

**Cost.** An answer that one agent hands to the next is there twice. So is one whose two instrumentations record different inputs and no id. Two equal turns that are marked as chains are still shown once.

**Test.** `what_another_speaker_also_said_is_there` in `crates/tidewrack/tests/contract/transcripts.rs`.
