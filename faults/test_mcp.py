"""What MCP's tools tell a model to do next works."""

import json

import pytest

from rig import expect
from rig.otlp import NOW, SECOND, span

LASTING = {f"llm.input_messages.{i}.message.{part}": "x" for i in range(500) for part in ("role", "content")}
RUNNING = {**{f"agent.pending.{i}": "x" for i in range(5)}, **LASTING, "output.value": "draft " * 8000}
FINISHED = {**LASTING, "output.value": "final " * 8000}
IDS = {"trace_id": f"{1:032x}", "span_id": f"{1:016x}"}


def pages_across_a_replacement(site, tool, member, **arguments):
    """Follows `next`, and finishes the running span after the first page. None if the tool says that it changed."""
    key, got = site.team("a"), []
    site.put(key, [span(1, 1, RUNNING)])
    while True:
        page = site.tool(key, tool, **arguments)
        if "error" in page:
            if page["error"].get("retry_after_ms"):
                continue
            assert got, page
            return None
        got.append(page["untrusted_trace_data"][member])
        if not page["next"]:
            return got
        if len(got) == 1:
            site.put(key, [span(1, 1, FINISHED, end=NOW + SECOND)])
        arguments["cursor"] = page["next_cursor"]


@pytest.mark.parametrize("member", ["fields", "values"])
def test_following_next_misses_no_field_that_was_there_throughout(rig, member):
    arguments = IDS if member == "values" else {}
    pages = pages_across_a_replacement(rig.quick_cluster(), f"list_{member}", member, **arguments)
    if pages is not None:
        listed = {item["field"] if member == "values" else item for page in pages for item in page}
        expect(listed >= set(LASTING), f"{len(set(LASTING) - listed)} fields that both copies have were missed")


def test_read_value_does_not_join_two_copies_of_a_span(rig):
    pages = pages_across_a_replacement(rig.quick_cluster(), "read_value", "text", field="output.value", **IDS)
    if pages is not None:
        expect("".join(pages) in (RUNNING["output.value"], FINISHED["output.value"]), "the text must be one copy's")


def test_read_value_finds_the_words_of_a_snippet(rig):
    """The match is in the value's second reading: JSON after a prefix."""
    site = rig.single(latency="0", fail=0)
    key, value = site.team("a"), "Tool result: " + json.dumps({"message": "Überweisung an Müller ausgeführt"})
    site.put(key, [span(1, 1, {"output.value": value})])
    assert site.count(key, '"an Müller"') == 1
    snippet = site.tool(key, "search", q='"an Müller"')["untrusted_trace_data"]["hits"][0]["snippets"][0]
    assert "an Müller" in snippet["text"]
    part = site.tool(key, "read_value", field=snippet["field"], decode=True, find="an Müller", **IDS)
    expect("error" not in part, f"the snippet is {snippet['text']!r}, and read_value says {part}")


def test_the_cursor_of_fields_passes_no_name_of_control_characters(rig):
    site = rig.single()
    key, names, more = site.team("a"), [], {}
    site.put(key, [span(1, 1, {f"f{i:02}" + "\x01" * 200: "x" for i in range(20)})])
    while more is not None:
        page = site.tool(key, "list_fields", max_bytes=4096, **more)
        if "error" not in page:
            names += page["untrusted_trace_data"]["fields"]
            more = page["next_cursor"] and {"cursor": page["next_cursor"]}
    expect(len(names) == 22, f"{len(names)} of 22 names")
