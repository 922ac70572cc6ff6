# Bug 280: Converting a giant unsealed span of 0.1.0 passed the memory limit

**Found by** a model tester, on real processes.

**How it showed.** 0.1.0 took one span of 3.5 million integer attributes (60 MB), and was killed before its seal. The new node of 1 GiB peaked at 1,094 to 1,101 MiB with one such team,
and at 1,113 to 1,158 with two, 7 of 7. Before the fix of [bug 239](bug-239-giant-span-of-the-first-release.md) it peaked at 1,035 to 1,073 MiB, and never converted the span.
The same span took 674 MiB if 0.1.0 had sealed it, and 550 if `9941ae1` wrote it.

**Cause.** This is from the code and the node's gauge, which showed 1,191 MiB charged of 913. No heap profile was taken. `rewrite_tail` in `worker/job.rs` holds the old tail while
`index/src/earlier/rewrite.rs` builds a second one and seals it. The second is claimed only once it is indexed, and `Io::insist` then charges it without a bound. Nothing can give way, since both are in use.

**Attempt.** The span was varied to find what takes the memory. Distinct values do, on top of the keys, and one team is enough. Each row is one run on an idle node, built with the dev profile:

| Distinct keys | Distinct integers | Peak |
|---|---|---|
| 3.5 million | 1 | 669 MiB |
| 4.4 million | 1 | 826 MiB |
| 3.8 million | 4,096 | 796 MiB |
| 3.5 million | 3.5 million | 1,085 MiB |

Two changes were weighed, and neither was built at first:

- A bound on `insist` brings bug 239 back, and does not help: the node passed its limit without `insist` too.
- Letting go of the old tail once its last span is read would leave one tail at a time. But the rewrite borrows that tail throughout, starts again from it when it outgrows its reservation, and
  searches use it until the seal commits. That changes how tails are held, which is no small fix.

**Fix.** It is the second of those, in three parts:

- A rewrite of a tail leaves its largest span for last, and `Source::begin_rewrite` returns before that is indexed. It first asks for the memory that the span may take, so a new start comes while the old tail is still there.
- The job holds the old tail only while it reads from it. So a second team's job, which waits for the first one's memory, holds none.
- For a giant span, `Tails::make_way_for` takes the turn for giant texts, and drops the giant tails that are spare. Without the turn, the next search would build the old tail again beside the new one.

| Peak MiB, one run each | 0.2.0 | Now, dev profile |
|---|---|---|
| 3.5 million keys and integers | over 1,024 | 789 |
| The same, searched all the while | over 1,024 | 896 |
| 63 MB of CJK text in the sample of bug 239 | | 519 |

**Cost.** While such a span is indexed and sealed, this node refuses the searches that need its extent, and other giant texts wait. Another holder can still answer. Like a replay, the job goes ahead after 30 s if a giant tail stays in use.

**Test.** `millions_of_keys_of_the_first_release_are_converted_within_the_memory_limit` in `faults/test_upgrade.py` runs with and without searches, and both fail on 0.2.0. It starts on a data folder of 0.1.0, which compresses to 278 kB.
