# Bug 485: a backlog of regex searches got cheap top-20s refused

A model tester found it. Beside 16 clients of `REGEX(...)`, a fifth of a team's cheap top-20s got a 429 at once. No release had the bug.

**Cause.** The fix of bug 413 chose a searcher's line only by counts and facets. Other scans stood in the pages' line, and their waits were charged to newcomers that would have passed them.

**Fix.** A short page that may read every span, or goes by trace, joins the scans' line. One within a set of traces joins none, since it may have passed either door. Sending the door with the question would be exact, but changes a message that 0.3.0 reads.

**Cost.** Pages with `TRACE(...)` are not refused early by their searcher. The plain page of a search that also counts is still in the pages' line.

**Test.** None in CI. A fault test after the tester's script passed twice on a debug build without the fix, so it was not kept.
