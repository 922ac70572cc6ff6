"""Investigates with the official MCP client, as an agent would."""

import json
from typing import Any

import httpx2
from mcp import Client
from mcp.client.streamable_http import streamable_http_client
from mcp.types import TextContent

DATA = "untrusted_trace_data"


async def call(client: Client, tool: str, **arguments: object) -> Any:
    result = await client.call_tool(tool, arguments)
    (content,) = result.content
    assert isinstance(content, TextContent) and len(content.text.encode()) <= 32_000
    reply = json.loads(content.text)
    assert result.is_error == ("error" in reply), reply
    return reply


async def investigate(url: str, key: str, marker: str, mode: str) -> None:
    """Goes from a marker that a sender used to the end of that sender's 20 MB value."""
    async with (
        httpx2.AsyncClient(headers={"Authorization": f"Bearer {key}"}, trust_env=False, timeout=30) as http,
        Client(streamable_http_client(f"{url}/mcp", http_client=http), mode=mode) as client,
    ):
        tools = {tool.name for tool in (await client.list_tools()).tools}
        reading = {"search", "count", "transcript", "outline", "list_values", "read_value", "list_fields"}
        assert tools == reading | {"list_annotations", "annotate", "start_job", "get_job"}

        assert (await call(client, "count", q=marker))["total"] == 2
        (hit,) = (await call(client, "search", q=f"@output:{marker}"))[DATA]["hits"]
        spans = (await call(client, "outline", trace_id=hit["trace_id"]))[DATA]["spans"]
        assert max(span["size_bytes"] for span in spans) > 20_000_000

        ids = {"trace_id": hit["trace_id"], "span_id": hit["span_id"]}
        field = hit["snippets"][0]["field"]
        assert field in [value["field"] for value in (await call(client, "list_values", **ids))[DATA]["values"]]
        assert field in (await call(client, "list_fields"))[DATA]["fields"]
        assert (await call(client, "read_value", **ids, field=field))["next_offset"] > 0
        assert (await call(client, "read_value", **ids, field=field, find=marker))[DATA]["text"] == marker
        trace = {"trace_id": hit["trace_id"]}
        assert "unread" in [entry["kind"] for entry in (await call(client, "transcript", **trace))[DATA]["entries"]]
        assert (await call(client, "annotate", **ids, name="large", flag=True))["saved"] == 1
        assert (await call(client, "list_annotations", **trace))[DATA]["annotations"][0]["value"] is True
        assert "ti*me" in (await call(client, "search", q="ti*me"))["error"]["message"]
