"""A fake model that counts its own calls and tokens. It speaks OpenAI's and Anthropic's APIs.

It asks for the tool if it is offered one, and answers once it has the result. For a payment it asks twice.
Most of each prompt is cached.
"""

import json
import secrets
from collections.abc import Callable
from functools import partial
from http.server import BaseHTTPRequestHandler
from typing import Any

ANSWERED = "small-2027-01-01"
ANSWER, ARGUMENTS = "It is low.", {"port": "Leith"}
FUNCTION = {"name": "get_tide", "arguments": json.dumps(ARGUMENTS)}
# A double can't hold this account's number.
PAYMENT = {"name": "pay", "arguments": json.dumps({"to": "Bob", "account": 2**53 + 1})}
CACHED, REASONING = 60, 4
# The tokens that each call was given and gave.
SERVED: list[tuple[int, int]] = []

Json = dict[str, Any]


def chat(asks: bool, given: int, gave: int, function: Json = FUNCTION, call_id: str = "1") -> Json:
    call = {"index": 0, "id": call_id, "type": "function", "function": function}
    message = {"role": "assistant", "content": None, "tool_calls": [call]} if asks else None
    message = message or {"role": "assistant", "content": ANSWER}
    return {
        "object": "chat.completion",
        "created": 1,
        "choices": [{"index": 0, "finish_reason": "tool_calls" if asks else "stop", "message": message}],
        "usage": {
            "prompt_tokens": given,
            "completion_tokens": gave,
            "total_tokens": given + gave,
            "prompt_tokens_details": {"cached_tokens": CACHED},
            "completion_tokens_details": {"reasoning_tokens": REASONING},
        },
    }


def responses(asks: bool, given: int, gave: int) -> Json:
    text = {"type": "output_text", "text": ANSWER, "annotations": []}
    answer = {"type": "message", "id": "m", "role": "assistant", "status": "completed", "content": [text]}
    return {
        "object": "response",
        "created_at": 1,
        "status": "completed",
        "parallel_tool_calls": False,
        "tool_choice": "auto",
        "tools": [],
        "output": [{"type": "function_call", "id": "f", "call_id": "1", **FUNCTION} if asks else answer],
        "usage": {
            "input_tokens": given,
            "output_tokens": gave,
            "total_tokens": given + gave,
            "input_tokens_details": {"cached_tokens": CACHED},
            "output_tokens_details": {"reasoning_tokens": REASONING},
        },
    }


def messages(asks: bool, given: int, gave: int) -> Json:
    call = {"type": "tool_use", "id": "1", "name": "get_tide", "input": ARGUMENTS}
    return {
        "type": "message",
        "role": "assistant",
        "stop_reason": "tool_use" if asks else "end_turn",
        "content": [call if asks else {"type": "text", "text": ANSWER}],
        "usage": {"input_tokens": given - CACHED, "cache_read_input_tokens": CACHED, "output_tokens": gave},
    }


def embeddings(_asks: bool, given: int, _gave: int) -> Json:
    data = [{"object": "embedding", "index": 0, "embedding": [1.0, 0.0]}]
    return {"object": "list", "data": data, "usage": {"prompt_tokens": given, "total_tokens": given}}


def streamed(reply: Json) -> str:
    (choice,) = reply["choices"]
    chunk = reply | {"object": "chat.completion.chunk"}
    delta = {"index": 0, "finish_reason": choice["finish_reason"], "delta": choice["message"]}
    chunks = [chunk | {"choices": [delta], "usage": None}, chunk | {"choices": []}]
    return "".join(f"data: {data}\n\n" for data in [*map(json.dumps, chunks), "[DONE]"])


class Model(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        text = self.rfile.read(int(self.headers["Content-Length"])).decode()
        route: dict[str, Callable[[bool, int, int], Json]]
        route = {"responses": responses, "messages": messages, "embeddings": embeddings}
        answer = route.get(self.path.split("?")[0].split("/")[-1], chat)
        asks = "get_tide" in text and "low in Leith" not in text
        if '"pay"' in text:
            paid = text.count("paid Bob")
            asks, answer = paid < 2, partial(chat, function=PAYMENT, call_id=f"payment-{paid}")
        tokens = (50, 0) if answer is embeddings else (100, 10) if asks else (130, 7)
        SERVED.append(tokens)
        reply = {"id": secrets.token_hex(8), "model": ANSWERED} | answer(asks, *tokens)
        is_stream = json.loads(text).get("stream")
        self.send_response_only(200)
        self.send_header("Content-Type", "text/event-stream" if is_stream else "application/json")
        self.end_headers()
        self.wfile.write((streamed(reply) if is_stream else json.dumps(reply)).encode())
