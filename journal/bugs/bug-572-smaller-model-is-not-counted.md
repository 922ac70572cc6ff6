# Bug 572: a call was not counted if one model's name contained the other's

A model tester found it. A call of `gpt-4o` and its child's of `gpt-4o-mini` counted as one. The fix of bug 358 had caused it.

**Cause.** Two names were one model's if either contained the other.

**Fix** (`cluster/src/read/repeats/names.rs`). A name may only gain a provider before it, and a date, a version or `latest` after it.

**Cost.** An alias with another ending, such as `-preview`, counts beside its call. The reply then has the hint, and so has one with two such real calls.
A failed parent with the same model still only wraps its child, since a tracer's span fails when it can't parse the response.

**Test.** `a_model_is_the_same_with_a_provider_or_a_date_but_not_with_a_size` in `crates/tidewrack/tests/contract/calls.rs`.
