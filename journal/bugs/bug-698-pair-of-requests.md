# Bug 698: two spans of clients counted once only beside another call

A model tester found it with made-up spans. LiteLLM's embeddings and two tracers of Bedrock have that shape too.

**Cause.** A search did not compare calls if all were spans of clients, though two of those may be parent and child.

**Fix** (`read/repeats/mod.rs`). It then reads the newest 64 of them, and compares if one is another's child.

**Cost.** One more read for those teams.

**Replaced.** That missed older pairs. Now [all such calls are compared](../repeats.md).

**Test.** `two_spans_of_clients_count_once_with_or_without_other_calls` in `crates/tidewrack/tests/contract/calls.rs`. `an_old_pair_of_clients_counts_once_behind_many_single_ones` is there too.
