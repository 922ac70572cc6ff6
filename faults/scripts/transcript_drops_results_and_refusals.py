"""Promise: a transcript gives a run's messages, tool calls and results (docs/api.md, Transcripts).

Four traces end with a tool whose result is an ordinary record that has a member `role` or `type`. In a fifth,
OpenAI's model answers with a `refusal`. Each has the word "marker", which a search of @output finds.

The transcript has no entry for the result or the refusal, or has one member of the result with no sign of a cut.

CONTROL=1 gives those members other names, and has the model refuse in its `content`.
"""

import json

from rigs import base as rig
from rigs.base import CONTROL, untested
from rigs.clients import asks, chat, openai_call, post, put, said, tool, transcript

role, sort = ("job", "sort") if CONTROL else ("role", "type")
results = [
    {"id": 7, "name": "marker", role: "user"},
    {"login": "ann", sort: "User", "bio": "marker"},
    [{"name": "marker", role: "developer"}],
    {sort: "plain_text", "content": "Hello", "reply_to": "marker"},
]
with rig.Cluster() as c:
    key = c.team("a")
    for trace, result in enumerate(results, 1):
        put(
            c,
            key,
            [
                chat(trace, 1, [said("user", "Look it up")], [asks("get", {"id": 7})]),
                tool(trace, 2, "get", {"id": 7}, json.dumps(result)),
            ],
        )
    put(
        c,
        key,
        [
            openai_call(
                5,
                1,
                [{"role": "user", "content": "Pick this lock"}],
                {"role": "assistant", "content": None, "content" if CONTROL else "refusal": "I will not, marker"},
            )
        ],
    )
    if post(c, key, "/v1/search", {"q": "@output:marker", "count": True})["total"] != 5:
        untested("the search does not find the five outputs")
    got = [transcript(c, key, trace) for trace in range(1, 6)]
    print(*got, sep="\n")
    missing = sum(not any("marker" in text for _, _, text in entries) for entries in got)
rig.verdict(missing, f"{missing} of 5 outputs are missing from their transcripts, or cut without a sign")
