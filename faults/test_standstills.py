"""A write that has waited in a paused node undoes nothing that was saved meanwhile, though its connection is open."""

import socket
import time
from contextlib import closing
from http.client import HTTPResponse

import pytest

from rig import bug, expect, wait
from rig.client import raw_post
from rig.otlp import request, span
from rig.proxies import Link

EXPORT = "/opentelemetry.proto.collector.trace.v1.TraceService/Export"


def a_span(text):
    return "/v1/traces", request([span(1, 1, {"text": text})])


def an_annotation(text):
    return "/v1/annotations", {"annotations": [{"trace_id": f"{1:032x}", "name": "state", "value": text}]}


def send(rig, port, key, path, body):
    """Returns what waits for the reply's status."""
    connection = rig.enter_context(socket.create_connection(("127.0.0.1", port), timeout=60))
    connection.sendall(raw_post(path, key, body))

    def status():
        reply = HTTPResponse(connection)
        reply.begin()
        return reply.status

    return status


def save(api, key, path, body):
    reply = api.ask("POST", path, key, body)
    assert reply.ok, reply


@pytest.mark.parametrize(("version", "field"), [(a_span, "@text"), (an_annotation, "@note.state")])
def test_a_write_that_waited_through_a_pause_replaces_nothing(rig, version, field):
    site = rig.quick_cluster()
    key = site.team("acme")
    save(site.at(2), key, *a_span("first"))
    site.pause(2)
    late = send(rig, site.port(2), key, *version("older"))
    time.sleep(1)
    save(site.at(0), key, *version("newer"))
    site.resume(2)
    status = late()
    expect(site.count(key, f"{field}:newer") == 1, f"the late write got {status}")
    expect(status == 503, "a client that still waits must be told to send it again")
    save(site.at(2), key, *version("newest"))
    expect(site.count(key, f"{field}:newest") == 1, "the node must take later versions again")


def test_a_grpc_call_that_waited_through_a_pause_replaces_nothing(rig):
    import grpc

    site = rig.quick_cluster()
    key, passed = site.team("acme"), []
    save(site.at(2), key, *a_span("first"))
    link = rig.enter_context(closing(Link(site.spare_port, site.port(2), watch=passed.append)))
    channel = rig.enter_context(grpc.insecure_channel(f"127.0.0.1:{link.port}", [("grpc.enable_http_proxy", 0)]))
    grpc.channel_ready_future(channel).result(60)
    site.pause(2)
    late = channel.unary_unary(EXPORT).future(a_span("older")[1], metadata=[("authorization", f"Bearer {key}")])
    assert wait(lambda: b"older" in b"".join(passed), 60)
    time.sleep(1)
    save(site.at(0), key, *a_span("newer"))
    site.resume(2)
    code = late.code()
    expect(site.count(key, "newer") == 1, f"the late call got {code}")
    expect(code == grpc.StatusCode.UNAVAILABLE, "a client that still waits must be told to send it again")


@pytest.mark.parametrize(("version", "field"), [(a_span, "@text"), (an_annotation, "@note.state")])
@pytest.mark.parametrize("other_node", [0, 2])
def test_a_slow_write_replaces_what_was_saved_before_it_and_nothing_later(rig, version, field, other_node):
    site = rig.quick_cluster()
    key = site.team("acme")

    def send_slowly(text, meanwhile):
        path, body = version(text)
        whole = raw_post(path, key, body)
        connection = rig.enter_context(socket.create_connection(("127.0.0.1", site.port(2)), timeout=60))
        connection.sendall(whole[:-1])
        time.sleep(2)
        meanwhile()
        connection.sendall(whole[-1:])
        reply = HTTPResponse(connection)
        reply.begin()
        return reply.status

    save(site.at(other_node), key, *a_span("first"))
    save(site.at(other_node), key, *version("earlier"))
    expect(send_slowly("slow", lambda: None) == 200, "a slow write must replace an earlier version")
    expect(site.count(key, f"{field}:slow") == 1, "the slow write does not stand")
    status = send_slowly("abandoned", lambda: save(site.at(other_node), key, *version("later")))
    expect((status, site.count(key, f"{field}:later")) == (503, 1), f"the slow write got {status}")


@bug(469)
def test_a_write_that_is_given_up_at_once_undoes_no_later_version(rig):
    site = rig.quick_cluster()
    key = site.team("acme")
    save(site.at(2), key, *a_span("first"))
    path, body = a_span("abandoned")
    whole = raw_post(path, key, body)
    connection = rig.enter_context(socket.create_connection(("127.0.0.1", site.port(2)), timeout=60))
    connection.sendall(whole[:-1])
    time.sleep(0.1)
    save(site.at(0), key, *a_span("later"))
    connection.sendall(whole[-1:])
    HTTPResponse(connection).begin()
    expect(site.count(key, "later") == 1, "the abandoned write stands")
