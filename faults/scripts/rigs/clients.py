"""For scripts about the command line, transcripts and MCP: OTLP by hand with every type, and running a command."""

import json
import os
import struct
import subprocess

from rigs import base as rig
from rigs.base import ld, untested, vi


def any_value(v):
    if isinstance(v, bool):
        return b"\x10" + vi(int(v))
    if isinstance(v, int):
        return b"\x18" + vi(v & (2**64 - 1))
    if isinstance(v, float):
        return b"\x21" + struct.pack("<d", v)
    if isinstance(v, bytes):
        return ld(7, v)
    if isinstance(v, list):
        return ld(5, b"".join(ld(1, any_value(x)) for x in v))
    if isinstance(v, dict):
        return ld(6, attrs(v, 1))
    return b"" if v is None else ld(1, v)


def attrs(d, field=9):
    return b"".join(ld(field, ld(1, k) + ld(2, any_value(v))) for k, v in d.items())


def span(trace, sid, a=None, name="op", parent=None, start=None, end=None, error=None, events=()):
    """Times are in milliseconds after the script's start."""
    if a is None:
        a = {}
    start = rig.NOW + (sid if start is None else start) * 10**6
    more = (
        attrs(a)
        + (ld(4, parent.to_bytes(8, "big")) if parent else b"")
        + (ld(15, ld(2, error) + b"\x18\x02") if error is not None else b"")
    )
    more += b"".join(ld(11, b"\x09" + struct.pack("<Q", start) + ld(2, n) + attrs(e, 3)) for n, e in events)
    return rig.span(trace, sid, more, name, start, start + 1000 if end is None else rig.NOW + end * 10**6)


def put(c, key, spans):
    r = c.put(key, rig.request(spans), 10)
    if r[0] != 200:
        untested(f"a write got {r[0]}")


def get(c, key, path, method="GET", body=None):
    for _ in range(10):
        st, r, _ = rig.call(c.port(), method, path, key, body)
        if st == 200:
            return r
        if st not in (429, 503):
            break
        rig.time.sleep(0.5)
    untested(f"{path} got {st} {r}")


def post(c, key, path, body):
    return get(c, key, path, "POST", body)


def command(c, key, *args):
    env = {
        "PATH": os.environ["PATH"],
        "TMPDIR": c.dir,
        "TIDEWRACK_API_KEY": key,
        "TIDEWRACK_URL": ",".join(f"http://127.0.0.1:{p}" for p in c.ports),
    }
    return {"args": [c.bin, *map(str, args)], "env": env}


def run(c, key, *args, input=None, timeout=150):
    return subprocess.run(**command(c, key, *args), input=input, capture_output=True, timeout=timeout, check=False)


def lines(out):
    return [json.loads(line) for line in out.split(b"\n") if line]


def transcript(c, key, trace):
    return [
        (e["kind"], e.get("name", ""), e["text"])
        for e in get(c, key, "/v1/traces/%032x/transcript?text_bytes=100000" % trace)["entries"]
    ]


def mcp_text(c, key, tool, **arguments):
    body = {"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": tool, "arguments": arguments}}
    st, r, _ = rig.call(c.port(), "POST", "/mcp", key, body, {"Accept": "application/json, text/event-stream"})
    if st != 200:
        untested(f"MCP got {st} {r}")
    if isinstance(r, bytes):
        r = json.loads([l[5:] for l in r.split(b"\n") if l.startswith(b"data:") and l[5:].strip()][-1])
    return r["result"]["content"][0]["text"]


def mcp(c, key, tool, **arguments):
    return json.loads(mcp_text(c, key, tool, **arguments))


def said(role, text):
    return {"role": role, "parts": [{"type": "text", "content": text}]}


def asks(name, arguments):
    return {"role": "assistant", "parts": [{"type": "tool_call", "id": "c1", "name": name, "arguments": arguments}]}


def answers(result):
    return {"role": "tool", "parts": [{"type": "tool_call_response", "id": "c1", "response": result}]}


def chat(trace, sid, given, gave, **more):
    """A model's call in the GenAI conventions."""
    return span(
        trace,
        sid,
        {
            "gen_ai.operation.name": "chat",
            "gen_ai.request.model": "m",
            "gen_ai.input.messages": json.dumps(given),
            "gen_ai.output.messages": json.dumps(gave),
        },
        **{"parent": 99, **more},
    )


def tool(trace, sid, name, arguments, result, **more):
    return span(
        trace,
        sid,
        {
            "gen_ai.operation.name": "execute_tool",
            "gen_ai.tool.name": name,
            "gen_ai.tool.call.arguments": json.dumps(arguments),
            "gen_ai.tool.call.result": result,
        },
        **{"parent": 99, **more},
    )


def openai_call(trace, sid, messages, reply):
    """A model's call as OpenInference records OpenAI's client: the request and the reply, and each message again in numbered keys."""
    a = {
        "openinference.span.kind": "LLM",
        "llm.model_name": "m",
        "input.value": json.dumps({"messages": messages, "model": "m"}),
        "output.value": json.dumps({"id": "x", "choices": [{"finish_reason": "stop", "index": 0, "message": reply}]}),
    }
    for side, all_ in (("input", messages), ("output", [reply])):
        a.update(
            {
                f"llm.{side}_messages.{i}.message.{k}": m[k]
                for i, m in enumerate(all_)
                for k in ("role", "content")
                if m.get(k)
            }
        )
    return span(trace, sid, a, "ChatCompletion")
