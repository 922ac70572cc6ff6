"""Promise: `--follow` ends after `-n` hits, and "to go on after a stop, pass [the snapshot] of the last line whose
`next_cursor` is null as `--after`" (docs/cli.md). That "repeats only one that was sent again" (docs/api.md).

A watcher handles one alert at a time with `search --follow --json -n 1 --after SNAPSHOT`, and goes on as the docs
say. Five spans are saved, one before each run, so each run has just one new match.

A full page has a cursor even if nothing follows, so no line ever has a null one. The watcher gets the first span
five times, and never the others. CONTROL=1 has no `-n`, and stops the command after its line.
"""

import subprocess

from rigs import base as rig
from rigs.base import CONTROL, untested
from rigs.clients import command, lines, post, put, span

with rig.Cluster() as c:
    key, got = c.team("a"), []
    after = post(c, key, "/v1/search", {"limit": 0})["snapshot"]
    for i in range(1, 6):
        put(c, key, [span(i, i, {"text": "alert"})])
        follower = subprocess.Popen(
            **command(
                c, key, "search", "alert", "--follow", "--json", "--after", after, *([] if CONTROL else ["-n", 1])
            ),
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        c.extra.append(follower)
        try:
            out = follower.communicate(timeout=3 if CONTROL else 30)[0]
        except subprocess.TimeoutExpired:
            follower.kill()
            out = follower.communicate()[0]
        for line in lines(out):
            got += [int(hit["span_id"], 16) for hit in line["hits"]]
            if line["next_cursor"] is None:
                after = line["snapshot"]
if not got:
    untested("the follower printed nothing")
rig.verdict(got != [1, 2, 3, 4, 5], f"spans 1 to 5 were saved, and the watcher got {got}")
