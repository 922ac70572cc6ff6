# Bug 434: a path missed arguments in a key-value list

A model tester found it. `@input->amount:>1000` missed a payment of 5,000 that was not sent as JSON text.

**Cause.** Such a list's entries are fields of their own, and an alias has no way to name one of them.

**Fix.** From a key of an alias, a path also selects the field that its steps name (`Fields::has_entry`). A path on a plain field is as it was, since that entry can be named.

**Cost.** A path's guard has one more leaf for each key of its alias.

**Test.** `a_path_in_an_alias_leads_through_key_value_lists` in `crates/tidewrack/tests/contract/calls.rs`.
