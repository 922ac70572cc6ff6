"""What is large but valid is saved in bounded memory and space, and can be read back."""

import http.client
import os
import shutil
import subprocess
import threading
import time
from contextlib import closing, suppress
from pathlib import Path

import pytest

from rig import background, expect, missed, now, side_by_side, takes, wait
from rig.api import PATIENCE
from rig.client import PROTOBUF, open_trace
from rig.otlp import NOW, attribute, field, prose, random_ids, request, span
from rig.proxies import Link


@takes(60, cores=4)
def test_giant_spans_through_gateways_keep_nodes_within_their_memory(rig):
    """Sixteen teams each send a span of 63 MB, with as much in its resource and its scope. Half send to gateways."""
    value, resource, scope = (random_ids(63_000_000) for _ in range(3))
    spans = [field(1, attribute("blob", scope, 3)), span(1, 1, {"output.value": value})]
    body = request(spans, resource=attribute("blob", resource, 1))
    site = rig.cluster(flags=["--replicas", 3])
    site.serve(3, 4, 5, flags=["--roles", "gateway"])
    keys, end = site.teams(16), now() + 40
    time.sleep(3)

    def peaks():
        return [site.peak_mib(node) for node in range(6)]

    def send(i):
        target = site if i % 2 else site.at(3 + i // 2 % 3)
        while now() < end and max(peaks()) <= 1024 and target.post(keys[i], body).status not in (200, 400, 413):
            time.sleep(1)

    side_by_side(16, send)
    time.sleep(2)
    expect(max(peaks()) <= 1024, f"the nodes' peaks in MiB, writers first: {peaks()}")


@pytest.mark.parametrize(
    ("services", "length", "spans"),
    [(1, 20_000, 10_000), (12, 1_000_000, 240)],
    ids=["one", "twelve_in_turn"],
)
def test_long_service_names_are_not_stored_for_each_span(rig, services, length, spans):
    body = b"".join(
        request([span(i, i) for i in range(n + 1, spans + 1, services)], str(n) * length) for n in range(services)
    )
    site = rig.cluster(latency="1-5", fail=0)
    site.ask("POST", "/v1/traces", site.team("acme"), body)
    site.flush()
    team = site.status("acme")
    expect(
        team["stored_bytes"] <= (16 << 20) + 4 * len(body) and not team["unsealed_bytes"],
        f"a request of {len(body)} bytes is stored as {team['stored_bytes']}; {team['unsealed_bytes']} are not sealed",
    )


@takes(30)
def test_giant_spans_of_no_duration_are_saved(rig):
    """With an attribute `body`, they have the shape of the log records that format 2 saved."""
    site, text = rig.single(), (prose(400_000) * 9)[:20_000_000]
    key = site.team("acme")
    spans = [span(1, n, {"body": text}, start=NOW, end=NOW) for n in range(1, 10)]
    reply = site.ask("POST", "/v1/traces", key, request(spans))
    expect(reply.ok and site.count(key) == 9, f"the request got {reply}")


@takes(40)
def test_a_giant_run_of_combining_marks_keeps_a_node_within_its_memory(rig):
    """Each mark decomposes into two. The cache gives up 410 MiB for a giant span, so an empty node may grow by no more."""
    site = rig.single()
    key, value = site.team("acme"), '{"text": "before\\n e' + "\u0344" * 33_000_000 + ' after"}'
    most = site.peak_mib(0) + (len(value.encode()) >> 20) + 410
    site.put(key, [span(1, 1, {"text": value})])
    found = [site.count(key, "after")]
    site.flush()
    found += [len(site.ask("POST", "/v1/search", key, {"q": "after"}).json.get("hits", []))]
    expect(
        site.peak_mib(0) <= most and found == [1, 1], f"the peak was {site.peak_mib(0)} of {most} MiB; found {found}"
    )


@takes(30, cores=4)
def test_a_request_of_spans_that_take_seconds_without_a_pause_is_saved(rig):
    """Each is one word of 67 MB that is not in NFC."""
    site, value = rig.cluster(latency="0", fail=0), "e" + "\u0344" * 33_500_000
    key = site.team("acme")
    body = request([span(n, n, {"text": f"{n} {value}"}) for n in range(1, 5)])
    reply = site.ask("POST", "/v1/traces", key, body, seconds=120)
    peak = max(site.peak_mib(node) for node in range(3))
    expect(reply.ok and site.count(key) == 4 and peak <= 1024, f"the request got {reply}; the peak was {peak} MiB")


@takes(60)
def test_a_span_with_a_giant_name_and_a_giant_service_can_be_used(rig):
    site, text = rig.cluster(), prose(1_000_000) * 12
    key, name, service = site.team("acme"), text[: 63 << 20], text[-(62 << 20) :]
    site.put(key, request([span(1, 1, {"text": "needle"}, name=name)], service))
    site.put(key, [span(2, 2, {"text": "needle"})])

    def use():
        found = site.ask("POST", "/v1/search", key, {"q": "needle", "limit": 1, "order": "oldest"})
        read = site.trace(key, 1)
        whole = found.ok and [(hit["name"], hit["service"]) for hit in found.json["hits"]] == [(name, service)]
        return [site.count(key, "needle"), whole or found, read.ok or read]

    got = use()
    site.flush()
    got += use()
    site.delete(key, 1)
    got += [site.erased("acme", 120), site.count(key, "needle")]
    peak = max(site.peak_mib(node) for node in range(3))
    expect(got == [2, True, True] * 2 + [True, 1] and peak <= 1024, f"{got}; the peak was {peak} MiB")


@takes(50)
def test_a_trace_with_many_resources_can_be_read(rig):
    """Each of 3,000 small spans has a resource of 24 kB of its own."""

    def process(i):
        resource = attribute("process.pid", i, 1) + attribute("process.command_args", prose(3840)[:24000], 1)
        return request([span(7, i + 1, {"step": i})], "agent", resource)

    def spans_read(node):
        reply = site.at(node).trace(key, 7, as_json=True, seconds=30)
        return reply.data.count(b'"spanId"') if reply.ok else reply

    site = rig.cluster(latency="1-5", fail=0)
    key = site.team("agents")
    for first in range(0, 3000, 50):
        site.put(key, b"".join(process(i) for i in range(first, first + 50)))
    got = [spans_read(node) for node in range(3)]
    site.flush()
    site.compact()
    got += [spans_read(node) for node in range(3)]
    expect(got == [3000] * 6, f"each node's read, before and after the seal: {got}")


@takes(30)
def test_spans_with_wide_maps_pass_between_nodes(rig):
    """Each span is far within the limit on repetition that is meant for clients, but 200 of them are not."""
    entries = b"".join(attribute(f"k{j}", 1, 1) for j in range(1000))
    wide = field(9, field(1, "x" * 200) + field(2, field(6, entries)))
    site = rig.quick_cluster()
    site.serve(3, flags=["--roles", "gateway"])
    key, gateway = site.team("a"), site.at(3)
    for i in range(1, 201):
        gateway.put(key, [span(7, i, wide)])
    read = gateway.trace(key, 7, seconds=20)
    spans = [span(8, i, wide) for i in range(1, 201)] + [
        span(8, i, {"text": "word " * 400_000}) for i in range(1000, 1005)
    ]
    write = gateway.ask("POST", "/v1/traces", key, request(spans), seconds=20)
    expect(read.ok and write.ok, f"the gateway answered the read with {read.status}, and the write with {write}")


@takes(30)
def test_the_grpc_exporter_delivers_a_large_span_from_afar(rig):
    """With a window of 64 KiB, 20 MB would take 320 round trips of 40 ms, past the SDK's 10 s."""
    # Imported late: gRPC starts threads, which the tests that fork must not inherit.
    from opentelemetry.exporter.otlp.proto.grpc.trace_exporter import OTLPSpanExporter as Grpc
    from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter as Http
    from opentelemetry.sdk.trace import TracerProvider

    site = rig.quick_cluster()
    link = rig.enter_context(closing(Link(site.spare_port, site.port(0), delay=0.02)))
    key, text = site.team("a"), (prose(100_000) * 40)[:20_000_000]
    headers = {"authorization": f"Bearer {key}"}

    def is_saved(name, exporter):
        one = TracerProvider().get_tracer("x").start_span(name, attributes={"output.value": text})
        one.end()
        exporter.export([one])
        exporter.shutdown()
        return site.count(key, name=name) == 1

    if not is_saved("http", Http(link.url("/v1/traces"), headers=headers)):
        missed("this machine is too slow for the HTTP exporter too")
    expect(is_saved("grpc", Grpc(link.url(), insecure=True, headers=headers)), "the gRPC exporter must deliver it too")


@takes(40)
def test_exports_that_share_a_slow_connection_all_arrive(rig):
    """The client sends a window of one export before the next, so on 10 Mbit/s each pauses for seconds."""
    import grpc

    site = rig.quick_cluster()
    key, text = site.team("a"), (prose(100_000) * 40)[:3_000_000]
    link = Link(site.spare_port, site.port(0), watch=lambda data: time.sleep(len(data) / 1.25e6))
    rig.enter_context(closing(link))
    channel = rig.enter_context(grpc.insecure_channel(f"127.0.0.1:{link.port}"))
    export = channel.unary_unary("/opentelemetry.proto.collector.trace.v1.TraceService/Export")
    options = {"metadata": [("authorization", f"Bearer {key}")], "timeout": PATIENCE}
    calls = [export.future(request([span(trace, 1, {"text": text})]), **options) for trace in range(1, 9)]
    refusals = [call.details() for call in calls if call.exception()]
    expect(not refusals and site.count(key) == 8, f"{len(refusals)} of 8 were refused: {set(refusals)}")


@takes(30, cores=3)
def test_deleting_a_trace_breaks_no_download_of_another(rig):
    """An id that never existed is deleted, and the log is sealed, while a client reads 120 MB."""
    site = rig.quick_cluster()
    key, text = site.team("acme"), prose(180000)
    for n in range(1, 121):
        site.put(key, [span(1, n, {"text": text})])
    reply, got, broken = open_trace(site.port(0), key, 1), 0, None
    if reply.status != 200:
        missed(f"the read got {reply.status}")
    try:
        got += len(reply.read(1 << 20))
        site.delete(key, 0xDEAD)
        site.flush()
        while part := reply.read(1 << 20):
            got += len(part)
            time.sleep(0.15)
    except (OSError, http.client.HTTPException) as error:
        broken = error
    expect(not broken, f"{got >> 20} of {120 * len(text) >> 20} MiB were read; the reply ended with {broken!r}")


@takes(30, cores=3)
def test_teams_that_slowly_read_giant_spans_get_no_read_of_another_refused(rig):
    """Two such spans take all the memory for downloads. What waits for the clients must still reach them whole."""
    site, hurry = rig.single(latency="0", fail=0), threading.Event()
    *slow, other = site.teams(4)
    text = prose(200_000) * 60
    for key in slow:
        site.put(key, [span(1, 1, {"text": text[:62_000_000]}), span(1, 2, {"text": "last"})])
    site.put(other, [span(1, 1, {"text": text[:20_000_000]})])
    site.flush()
    formats = [PROTOBUF, {}, PROTOBUF]
    whole = [site.trace(key, 1, as_json=not accept).data for key, accept in zip(slow, formats, strict=True)]

    def download(reply):
        parts = []
        while part := reply.read(100_000):
            parts.append(part)
            hurry.wait(0.1)
        return b"".join(parts)

    downloads = []
    for key, accept in zip(slow, formats, strict=True):
        client = rig.enter_context(closing(http.client.HTTPConnection("127.0.0.1", site.port(0))))
        client.request("GET", f"/v1/traces/{1:032x}", headers={"Authorization": f"Bearer {key}", **accept})
        downloads.append(background(download, client.getresponse()))
        time.sleep(3)
    read = site.trace(other, 1, seconds=6)
    hurry.set()
    are_whole = [got.result() == data for got, data in zip(downloads, whole, strict=True)]
    expect(read.ok and all(are_whole), f"another team's trace got {read.status}; the slow ones were whole: {are_whole}")


def _dawdle(rig, site, key):
    """Reads trace 1 as JSON at 100 kB/s until the test ends. Returns the node's temporary files, once they are written."""
    client, over = rig.enter_context(closing(http.client.HTTPConnection("127.0.0.1", site.port(0)))), threading.Event()
    client.request("GET", f"/v1/traces/{1:032x}", headers={"Authorization": f"Bearer {key}"})
    reply = client.getresponse()
    assert reply.status == 200, reply.read()
    rig.callback(over.set)

    def read():
        while not over.wait(0.1) and reply.read(10_000):
            pass

    def sizes():
        found = {}
        for path in Path(f"/proc/{site.running[0].pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                if path.readlink().parent == site.folder(0) and not path.stat().st_nlink:
                    found[path] = path.stat().st_size
        return found

    def are_written():
        before = sizes()
        time.sleep(2)
        return before and before == sizes()

    background(read)
    assert wait(are_written, PATIENCE), "nothing waits on disk"
    return list(sizes())


@takes(30)
def test_a_slow_download_leaves_room_on_the_disk_for_other_teams_counts(rig):
    """The span's JSON is longer than the disk."""
    if subprocess.run(["unshare", "-m", "true"], check=False).returncode:
        pytest.skip("needs root, for a small disk")
    site = rig.site(seeds=1, latency="0", fail=0, disk_cache="0")
    site.folder(0).mkdir()
    site.serve(
        0, under=["unshare", "-m", "sh", "-c", 'mount -t tmpfs -o size=200m x "$0" && exec "$@"', site.folder(0)]
    )
    slow, other = site.teams(2)
    site.put(slow, [span(1, 1, {"text": "\x01" * 40_000_000})])
    for first in range(1, 40_000, 5_000):
        site.put(other, [span(n, n, {"id": os.urandom(200).hex()}) for n in range(first, first + 5_000)])
    site.flush()
    disk = f"/proc/{site.running[0].pid}/root{site.folder(0)}"
    assert wait(lambda: shutil.disk_usage(disk).used < 100 << 20, PATIENCE)

    def count():
        return site.ask("POST", "/v1/search", other, {"limit": 0, "count_by": ["@id"]}, seconds=10)

    assert (alone := count()).ok, alone
    _dawdle(rig, site, slow)
    expect((beside := count()).ok, f"with {shutil.disk_usage(disk).free >> 20} MiB free, the count got {beside}")


@takes(30)
def test_a_slow_download_keeps_no_text_of_a_deleted_trace_on_disk(rig):
    site = rig.single(latency="0", fail=0)
    key = site.team("acme")
    site.put(key, [span(1, 1, {"text": "confidential " * 2_000_000})])
    site.flush()
    files = _dawdle(rig, site, key)
    site.delete(key, 1)
    site.flush()
    assert site.erased("acme", 120)
    left = sum(path.read_bytes().count(b"confidential") for path in files)
    expect(not left, f"the node's temporary files have the word {left} times")
