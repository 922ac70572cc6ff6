"""Promise: in MCP "a page that would be longer has fewer items, and following `next` misses none" (docs/mcp.md,
Replies).

A trace has 400 spans, each with the annotation `todo`. An agent reads a page of `list_annotations`, removes those
that it has dealt with, and follows `next`, until that is null.

The next page is found by a count from the list's start, in a new snapshot. So annotations that nobody touched are
never listed.

CONTROL=1 removes none.
"""

from rigs import base as rig
from rigs.base import CONTROL, untested
from rigs.clients import mcp, post, put, span

TRACE = "%032x" % 1
with rig.Cluster() as c:
    key = c.team("a")
    put(c, key, [span(1, i) for i in range(1, 401)])
    note = lambda ids, value: post(
        c,
        key,
        "/v1/annotations",
        {"annotations": [{"trace_id": TRACE, "span_id": i, "name": "todo", "value": value} for i in ids]},
    )
    note(["%016x" % i for i in range(1, 401)], "review")
    seen, more, pages = set(), {}, 0
    while pages < 50:
        page = mcp(c, key, "list_annotations", trace_id=TRACE, **more)
        pages += 1
        if "error" in page:
            more = {}
            continue  # A refusal to go on is honest: start again.
        ids = [it["span_id"] for it in page["untrusted_trace_data"]["annotations"]]
        seen.update(ids)
        if not page["next"]:
            break
        if not CONTROL:
            note(ids, None)
        more = {"cursor": page["next_cursor"]} if page.get("next_cursor") else {"skip": page["next_skip"]}
    if pages < 2:
        untested("all fitted one page")
rig.verdict(len(seen) != 400, f"{400 - len(seen)} of 400 annotations were in none of the {pages} pages")
