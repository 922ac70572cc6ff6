# Bug 703: a count of `@call` read every call of Bedrock's, Anthropic's or Gemini's client

A model tester found it in the fix of [bug 697](bug-697-calls-twice-under-other-clients.md), so no release has it. Counts and tables took 100 times the CPU for a team whose calls were nearly all such spans.

**Cause.** The search for suspects named those spans with `:=`. The index can't settle that, so each was read, to count them or to find a call that is none of them.

**Fix** (`read/repeats/mod.rs`). They are named by phrases. `pairs.rs` still wants the exact name. OpenAI's two names keep `:=`, since `Response` is a word of many names.

**Cost.** A warm count of `@call.model:*` over 1,200,000 calls, on three nodes of one busy machine, best of three:

| Calls | Before bug 697's fix | With it | Now |
|---|---|---|---|
| All of Bedrock's client | 5 ms (8 of CPU) | 345 ms (1,323) | 28 ms (58) |
| `messages.create`, and one in 1,000 another | 8 ms (10) | 612 ms (1,187) | 72 ms (108) |

What is left is the price of looking for pairs. Up to 50,000 such calls beside others are all compared: the tester measured 745 ms for 45,000, against 18. This fix does not change that.
A framework's span whose name contains a client's now passes for one in that search. If a team has no other calls, its pairs are found as those of [bug 698](bug-698-pair-of-requests.md) are.

**Test.** `the_index_settles_which_calls_are_of_other_clients_than_openais` in `crates/cluster/src/read/repeats/mod.rs`. It checks the query, since a limit on CPU would depend on the machine.
