"""Promise: a transcript has "a run's messages and tool calls in order, without the history that each call repeats"
(docs/api.md).

Two traces have the shapes of OpenTelemetry's instrumentations. Gemini's client runs a tool inside its call's span.
Bedrock's history has a call both under `content` and under `tool_calls`, with one id.

Gemini's answer comes before the tool that it was made from, and Bedrock's one call is there twice.

CONTROL=1 has the tool before the call's span, and no call under `content`.
"""

import struct

from rigs import base as rig
from rigs.base import CONTROL, ld
from rigs.clients import any_value, chat, get, put, said, tool, transcript


def record(ms, name, body):
    return ld(
        2,
        b"\x09"
        + struct.pack("<Q", rig.NOW + ms * 10**6)
        + ld(5, any_value(body))
        + ld(9, (2).to_bytes(16, "big"))
        + ld(10, b"12345678")
        + ld(12, name),
    )


calls = [{"type": "function", "id": "t1", "function": {"name": "pay", "arguments": {"to": "ann"}}}]
content = [] if CONTROL else [{"toolUse": {"toolUseId": "t1", "name": "pay", "input": {"to": "ann"}}}]
with rig.Cluster() as c:
    key = c.team("a")
    put(
        c,
        key,
        [
            chat(1, 1, [said("user", "Pay Ann.")], [said("assistant", "Paid.")], start=30 if CONTROL else 0, end=50),
            tool(1, 2, "pay", {"to": "ann"}, "ok", parent=99 if CONTROL else 1, start=10, end=20),
        ],
    )
    get(
        c,
        key,
        "/v1/logs",
        "POST",
        rig.request(
            [
                record(1, "gen_ai.choice", {"message": {"role": "assistant", "tool_calls": calls}}),
                record(2, "gen_ai.assistant.message", {"content": content, "tool_calls": calls}),
            ]
        ),
    )
    gemini, bedrock = ([entry[0] for entry in transcript(c, key, trace)] for trace in (1, 2))
rig.verdict(gemini[-1] != "assistant" or bedrock != ["tool_call"], f"Gemini: {gemini}; Bedrock: {bedrock}")
