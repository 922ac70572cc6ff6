"""Promise: a transcript gives a run's messages and tool calls in order (docs/api.md, Transcripts).

A model asks for a tool, the tool runs, and the model answers from its result. The times are as OpenTelemetry's SDK
for JavaScript makes them: starts are whole milliseconds, and lengths are exact. So a tool can seem to end a little
after the next call starts, or to start with it. With Vercel's AI SDK that happened in 20 of 200 runs.

The transcript has the tool's result after the answer that was made from it, or has it twice. CONTROL=1 starts the
last call 2 ms later.
"""

import struct

from rigs import base as rig
from rigs.base import CONTROL
from rigs.clients import answers, asks, chat, put, said, tool, transcript


def at(ms):
    return rig.NOW // 10**6 * 10**6 + round(ms * 10**6)


def timed(made, start, end):
    old = b"\x39" + struct.pack("<Q", rig.NOW) + b"\x41" + struct.pack("<Q", rig.NOW + 1000)
    assert old in made
    return made.replace(old, b"\x39" + struct.pack("<Q", at(start)) + b"\x41" + struct.pack("<Q", at(end)))


user, call = said("user", "May I pay?"), asks("check", {"id": 7})
want = ["user", "tool_call", "tool_result", "assistant"]
with rig.Cluster() as c:
    key, wrong = c.team("a"), 0
    for trace, (start, end) in enumerate([(500, 520.1), (500, 520.4), (520, 520.2)], 1):
        put(
            c,
            key,
            [
                timed(chat(trace, 1, [user], [call], start=0), 0, 499.6),
                timed(tool(trace, 3, "check", {"id": 7}, "allowed", start=0), start, end),
                timed(
                    chat(trace, 2, [user, call, answers("allowed")], [said("assistant", "Yes")], start=0),
                    520 + 2 * CONTROL,
                    900,
                ),
            ],
        )
        got = [kind for kind, _, _ in transcript(c, key, trace)]
        print(got)
        wrong += got != want
rig.verdict(wrong, f"{wrong} of 3 transcripts have a result after the answer that was made from it")
