# Where a table of long keys took memory that was not reserved

With 200 names of 60 KB, groups by name left 23-32 MB unreserved on three nodes. The test of reservations allows 24 MiB, and idle nodes have about 6.

A first guess was the copies of a job's result between nodes. Charging those changed nothing. The test's allocator was then made to record a backtrace for each large allocation, and each new peak.

| What it showed, or what reading found | Now |
|---|---|
| A segment's 6 MB of groups had no reservation from the end of its step until it was gathered | The result carries a charge |
| Encoding it for the kept results doubled its buffer, so that took 12 MB, and kept them | The buffer has its exact length, and is charged |
| Adding two pages doubled one, and sorting copied both, before the sum was covered | The page grows by what it needs, and the copies are charged first |
| The reply copied each `count_by` value | It moves them |
| A job's result lost its charge before its reply was made, and MCP's `count` before its text | Both keep it |

The last two alone took the job from 32 MB to 21, and left the others at 26. With all five, in five runs:

| | before | after |
|---|---|---|
| `aggregate` by name | 23-26 MB | 6.2-9.3 |
| a job with `count_by` | 32 | 5.7-12.1 |
| MCP's `count` | 23-26 | 7.8-10.9 |

The runner's second charge for its answer was taken out, since the search's own covers that copy.
