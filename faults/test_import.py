"""`import` saves all that is sound, and its exit status tells whether that was all."""

import gzip
import json
import subprocess

import pytest

from rig import expect
from rig.otlp import NOW, attribute, field, json_request, json_span, prose, span

AS_JSON = {"Content-Type": "application/json"}


def line(*spans):
    return json.dumps(json_request(*spans), separators=(",", ":")).encode() + b"\n"


def imported(site, data, team="a"):
    """The exit status of an import into a new team, and how many spans that has then."""
    key = site.team(team)
    code = site.cli("import", "-", "--key", key, node=0, stdin=data).returncode
    total = site.count(key)
    assert isinstance(total, int), total
    return code, total


def test_an_exported_trace_can_be_posted_and_imported(rig):
    """Spans of two scopes alternate under one resource of 8 kB."""
    site = rig.cluster(latency="1-5", fail=0)
    old, new = site.team("old"), site.team("new")
    resource = attribute("service.name", "agent", 1) + attribute("process.command_args", prose(1600)[:8000], 1)
    for first in range(0, 4000, 512):
        steps = range(first, min(4000, first + 512))
        scopes = [
            field(2, field(1, field(1, scope)) + b"".join(span(7, i + 1, {"step": i}) for i in steps[turn::2]))
            for turn, scope in enumerate(("openai", "httpx"))
        ]
        site.put(old, field(1, field(1, resource) + b"".join(scopes)))
    trace = site.trace(old, 7, as_json=True)
    assert trace.ok, trace
    site.ask("POST", "/v1/traces", new, trace.data, AS_JSON)
    posted = site.count(new)
    _, moved = imported(site, site.must("export", "@step:0", "--key", old, node=0))
    expect(posted == moved == 4000, f"of 4000 spans, {posted} came back through POST and {moved} through import")


def test_import_fails_on_a_file_with_a_block_of_zeros(rig):
    """The zeros start in one string and end in another, which joins two lines into one."""

    def text(i):
        return {"key": "output.value", "value": {"stringValue": f"start{i} {'text ' * 2000}end{i}"}}

    whole = b"".join(line(json_span(i, i, startTimeUnixNano=str(NOW + i), attributes=[text(i)])) for i in range(1, 101))
    start, end = 49 * 4096, 49 * 4096 + 65536
    assert b"text" in whole[start - 9 : start] and b"text" in whole[end : end + 9]
    code, total = imported(rig.quick_cluster(), whole[:start] + bytes(end - start) + whole[end:])
    expect(code != 0 or total == 100, f"import exited with {code}, and saved {total} of 100 spans")


def test_import_saves_the_last_line_before_a_file_breaks_off(rig):
    lines = b"".join(line(json_span(i, i, startTimeUnixNano=str(NOW + i))) for i in range(1, 4))
    code, total = imported(rig.quick_cluster(), gzip.compress(lines.rstrip()) + bytes(512))
    expect((code, total) == (1, 3), f"import exited with {code}, and saved {total} of 3 spans")


def test_import_fails_for_bad_lines_though_its_output_is_closed(rig):
    """As in `tidewrack import FILE 2>&1 | head`."""
    site = rig.quick_cluster()
    key, file = site.team("a"), site.dir / "in.jsonl"
    file.write_bytes(b"".join(line(json_span(0, i, traceId="ab" * (16 if i % 2 else 8))) for i in range(1, 101)))
    argv = [site.binary, "import", file, "--url", site.urls(0), "--key", key]
    with subprocess.Popen(argv, env=site.env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as command:
        for _ in range(10):
            command.stdout.readline()
    expect(command.returncode != 0, f"import exited with {command.returncode}, and saved {site.count(key)} of 100")


LOGS = {"resourceLogs": [{"scopeLogs": [{"logRecords": [{"traceId": f"{7:032x}", "body": {"stringValue": "hi"}}]}]}]}
HALF_SAVED = {
    "logs_beside_spans": json.dumps(LOGS | json_request(json_span(7, 1))),
    "cut_array": f"[\n{json.dumps(json_request(json_span(7, 1)))},\n",
}


@pytest.mark.parametrize("document", HALF_SAVED)
def test_import_fails_if_it_saves_half_of_a_document(rig, document):
    code, total = imported(rig.quick_cluster(), HALF_SAVED[document].encode())
    expect((code, total) != (0, 1), f"import exited with {code}, and saved {total} of 2 spans")


@pytest.mark.parametrize("cut", ["zeros_and_line_end", "zeros_and_rest_of_line", "snake_case"])
def test_import_saves_the_sound_lines_after_a_cut(rig, cut):
    """A file that was truncated under its writer starts with zeros, and goes on with what was in the buffer."""
    lines = [line(json_span(i, i, name="op", startTimeUnixNano=str(NOW))) for i in (9999, *range(1, 1001))]
    sound, broken = b"".join(lines[1:]), lines[0].split(b'"name"')[0] + b"\n"
    data = {
        "zeros_and_line_end": bytes(5000) + b"\n" + sound,
        "zeros_and_rest_of_line": bytes(5000) + b'},{"key":"a","value":{"intValue":"1"}}]}]}]}]}\n' + sound,
        "snake_case": (broken + sound).replace(b"Spans", b"_spans"),
    }[cut]
    _, total = imported(rig.quick_cluster(), data)
    expect(total == 1000, f"{total} of 1000 sound lines were saved")


def test_import_saves_the_neighbours_of_a_span_that_is_nested_too_deeply(rig):
    deep = {"stringValue": "x"}
    for _ in range(25):
        deep = {"arrayValue": {"values": [deep]}}
    spans = [json_span(7, i, startTimeUnixNano=NOW + i) for i in (1, 2, 3)]
    spans[1]["attributes"] = [{"key": "a", "value": deep}]
    _, total = imported(rig.quick_cluster(), line(*spans))
    expect(total >= 2, f"the line with two good spans saved {total}")


def test_import_saves_all_lines_that_the_api_takes_one_by_one(rig):
    """It joins them into one request, which passes the limit on repetition."""
    entries = [{"key": f"k{j}", "value": {"intValue": 1}} for j in range(1000)]
    wide = {"key": "x" * 150, "value": {"kvlistValue": {"values": entries}}}
    lines = [line(json_span(7, i, startTimeUnixNano=NOW + i, attributes=[wide])) for i in range(1, 401)]
    site = rig.quick_cluster()
    _, total = imported(site, b"".join(lines))
    key = site.team("api")
    taken = sum(site.ask("POST", "/v1/traces", key, one, AS_JSON).data == b"{}" for one in lines)
    expect(total >= taken, f"of {taken} lines that the API takes, import saved {total}")
