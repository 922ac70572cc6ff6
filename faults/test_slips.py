"""A slip in a URL or a command is refused or counted, and neither loses data nor passes for a success."""

import shutil
import time

from rig import expect, takes, wait
from rig.api import ADMIN
from rig.otlp import NOW, batch, json_request, json_span, request
from test_lost_and_found import listed, version

TRACE = f"/v1/traces/{1:032x}"
NOTE = {"annotations": [{"trace_id": f"{1:032x}", "name": "verdict", "value": "good"}]}


@takes(5)
def test_no_route_ignores_another_team_or_an_unknown_parameter(rig):
    site = rig.single(latency="0", fail=0)
    key, _ = site.team("acme"), site.team("other")
    site.put(key, batch(1, 3))
    writes = [("POST", "/v1/traces", request(batch(4, 1))), ("POST", "/v1/annotations", NOTE), ("DELETE", TRACE, None)]
    slips = [(method, f"{path}?team=other", key, body) for method, path, body in writes] + [
        ("DELETE", f"{TRACE}?span_id={1:016x}", key, None),
        ("POST", "/v1/search?teams=acme", key, {}),
        ("GET", "/v1/fields?contains=x", key, None),
        ("DELETE", "/v1/admin/teams/other?dry_run=true", ADMIN, None),
    ]
    taken = [slip[:2] for slip in slips if site.ask(*slip).status != 400]
    expect(not taken and site.span_ids(key) == {1, 2, 3}, f"these were carried out: {taken}")
    for method, path, body in writes:
        expect(site.ask(method, f"{path}?team=acme", key, body).ok, f"{path} refuses the key's own team")


@takes(5)
def test_json_that_has_its_spans_elsewhere_is_counted_or_refused(rig):
    site = rig.single(latency="0", fail=0)
    key = site.team("acme")
    items = [json_span(1, number, name="op", startTimeUnixNano=str(NOW)) for number in (1, 2, 3)]
    spans, logs = json_request(*items), {"resourceLogs": [{"scopeLogs": [{"logRecords": items[:2]}]}]}
    records = [{"traceId": items[0]["traceId"], "body": {"stringValue": "a"}}, {"timeUnixNano": "1", "body": {}}]
    point = {"timeUnixNano": "1", "attributes": [], "exemplars": items}
    for path, body, count in (
        ("logs", spans, {"rejectedLogRecords": "3"}),
        ("traces", logs, {"rejectedSpans": "2"}),
        ("traces", {"resourceSpans": [{"scopeSpan": [{"spans": items}]}]}, {"rejectedSpans": "3"}),
        ("traces", {"resourceSpans": [], "newer": {"member": 1}}, {"rejectedSpans": "0"}),
        ("traces", {"resourceSpans": [{"scopeSpans": items}]}, {"rejectedSpans": "3"}),
        ("traces", {"resourceSpans": items}, {"rejectedSpans": "3"}),
        ("traces", items[0], {"rejectedSpans": "1"}),
        ("traces", {"data": {"Spans": [{"links": items, "SpanId": "01", "parent": items[0]}]}}, {"rejectedSpans": "1"}),
        ("traces", {"resourceSpans": [{"scopeSpans": [{"spans": items}, {"span": items}]}]}, {"rejectedSpans": "3"}),
        ("traces", {"resourceSpans": [{"scopeSpans": [{"scope": {"spans": items}}]}]}, {"rejectedSpans": "3"}),
        ("traces", {"resourceSpans": [{"resource": {"scopeSpans": [{"spans": items}]}}]}, {"rejectedSpans": "3"}),
        ("traces", {"resourceSpans": [{"resource": items}]}, {"rejectedSpans": "3"}),
        ("traces", {"SpanContext": {"SpanID": "02"}, "Parent": {"SpanID": "01"}}, {"rejectedSpans": "1"}),
        ("traces", json_request(items[0] | {"spans": items[1:]}), {"rejectedSpans": "2"}),
        ("logs", {"resourceLogs": [{"scopeLogs": records}]}, {"rejectedLogRecords": "2"}),
        ("traces", spans | {"traceId": "01", "resourceMetrics": [point]}, {"rejectedSpans": "0"}),
        ("traces", spans | logs, {"rejectedSpans": "2"}),
    ):
        reply = site.ask("POST", f"/v1/{path}", key, body)
        expect(reply.ok and count.items() <= reply.json["partialSuccess"].items(), f"{body} got {reply}")
    reply = site.ask("POST", "/v1/traces", key, {"resourceSpans": [{"scopeSpans": [{"span": items}]}]})
    expect((reply.status, site.count(key)) == (400, 3), f"a misspelt list got {reply}")


@takes(25)
def test_a_change_passes_over_nodes_that_a_restore_has_replaced(rig):
    site = rig.single(latency="0", fail=0)
    site.team("acme")
    leaked = site.admin("POST", "/teams/acme/keys", {"scope": "read"})
    site.flush()
    site.kill(0)
    site.must("restore", "--store-url", site.bucket, "--yes")
    site.serve(1, seeds=[1])
    site.start(0)
    assert wait(lambda: b"restored from the bucket" in site.readiness().data, 120)
    for method, path, body in (
        ("DELETE", f"/teams/acme/keys/{leaked['id']}", None),
        ("PUT", "/teams/acme/retention", {"seconds": None}),
        ("POST", "/keys", {"name": "across", "teams": ["acme"]}),
    ):
        reply = site.once(method, f"/v1/admin{path}", ADMIN, body)
        expect(reply.status == 503, f"the old node answered {method} {path} with {reply.status}")
    site.must("key", "revoke", "acme", leaked["id"], "--url", site.urls(0, 1))
    site.must("team", "create", "later", "--url", site.urls(0, 1))
    new = site.at(1)
    expect(new.ask("POST", "/v1/search", leaked["api_key"], {}).status == 401, "the revoked key works")
    expect("later" in new.admin("GET", "/status")["teams"], "the restored cluster lacks the team")
    made = site.ask("POST", "/v1/admin/teams/acme/keys", ADMIN, {"scope": "read"}, {"Tidewrack-Rescue": "1"})
    expect(made.ok and site.ask("GET", "/v1/unsealed", made.json["api_key"]).ok, f"a rescue gets no key: {made}")


@takes(20)
def test_a_retention_asks_before_it_removes_annotations_or_listed_spans(rig):
    site = rig.single(flags=["--ledger-groups", 1], latency="0", fail=0)
    key = site.team("listed")
    assert site.ask("POST", "/v1/annotations", site.team("noted"), NOTE).ok
    site.flush()
    site.outage(True)
    site.put(key, [version(1, "right", NOW)])
    refused = request([version(1, "other", NOW), version(2, "old")])
    assert site.ask("POST", "/v1/traces", key, refused, {"Tidewrack-Revision": "0"}).status == 412
    site.kill(0)
    shutil.rmtree(site.folder(0) / "ledger")
    site.outage(False)
    site.start(0)
    time.sleep(3)
    site.must("accept-loss", "--yes", node=0)
    assert (2, "refused") in listed(site, "listed")
    for team, retention, lost in ("listed", "1h", b"1 lost-and-found span"), ("noted", "1s", b"1 annotation"):
        site.must("team", "retention", team, "10000d", node=0)
        done = site.cli("team", "retention", team, retention, node=0)
        expect(done.returncode == 1 and lost in done.stderr, f"it removed {lost} without asking")
