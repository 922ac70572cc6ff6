"""Bug 412: `/openapi.json` is valid, and describes what each route really takes and gives."""

import http.client
import json
import re
from contextlib import closing

from openapi_schema_validator import OAS31Validator
from openapi_spec_validator import OpenAPIV31SpecValidator

from rig import expect, takes
from rig.api import ADMIN
from rig.otlp import NOW, json_request, json_span

JSON = "application/json"
TRACE, SPAN = f"{1:032x}", f"{1:016x}"
# One healthy node refuses these, or has nothing for them to do.
ONLY_REFUSED = {"drain", "may-stop", "accept-loss", "backup-object"}


def closed(schema):
    """The same, but a member that is not described is an error."""
    if isinstance(schema, list):
        return [closed(it) for it in schema]
    if not isinstance(schema, dict):
        return schema
    more = {"additionalProperties": False} if schema.get("type") == "object" and "properties" in schema else {}
    return more | {name: closed(it) for name, it in schema.items()}


class Checker:
    """Makes requests, and notes where they or their replies differ from the description."""

    def __init__(self, site):
        self.port, self.description = site.port(0), site.once("GET", "/openapi.json").json
        self.faults = [error.message for error in OpenAPIV31SpecValidator(self.description).iter_errors()]
        self.statuses = {
            (method.upper(), path): set() for path, it in self.description["paths"].items() for method in it
        }

    def compare(self, what, content, kind, data):
        media = {name.split(";")[0]: it for name, it in content.items()}.get(kind.split(";")[0])
        if media is None:
            self.faults.append(f"{what} is {kind}, and not among {list(content)}")
        elif kind == JSON:
            validator = OAS31Validator(closed(media["schema"] | {"components": self.description["components"]}))
            self.faults += [f"{what}: {it.json_path}: {it.message}" for it in validator.iter_errors(json.loads(data))]

    def ask(self, token, route, body=None, status=200, accept=JSON, **names):
        method, target = route.split()
        path, _, query = target.partition("?")
        operation, data = self.description["paths"][path][method.lower()], None if body is None else json.dumps(body)
        named = {(it["in"], it["name"]) for it in operation.get("parameters", [])}
        used = {("query", it) for it in re.findall(r"(\w+)=", query)} | {
            ("path", it) for it in re.findall(r"{(\w+)}", path)
        }
        self.faults += [f"{route} has no {place} parameter {name}" for place, name in used - named]
        if data:
            self.compare(f"the body of {route}", operation["requestBody"]["content"], JSON, data)
        url = target.format(**{"trace_id": TRACE, "span_id": SPAN, "team": "acme"} | names)
        with closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=60)) as connection:
            connection.request(
                method, url, data, {"Authorization": f"Bearer {token}", "Content-Type": JSON, "Accept": accept}
            )
            reply = connection.getresponse()
            kind, data = reply.getheader("Content-Type"), reply.read()
        assert status in (None, reply.status), (route, reply.status, data)
        self.statuses[method, path].add(reply.status)
        described = operation["responses"].get(str(reply.status)) or operation["responses"]["default"]
        if data or "content" in described:
            self.compare(f"the {reply.status} of {route}", described.get("content", {}), kind, data)
        return json.loads(data) if kind == JSON else None


def chat(number, question):
    def text(key, value):
        return {"key": key, "value": {"stringValue": value}}

    attributes = [
        text("gen_ai.input.messages", json.dumps([{"role": "user", "parts": [{"type": "text", "content": question}]}])),
        text("gen_ai.request.model", "small"),
        {"key": "tokens", "value": {"intValue": "7"}},
    ]
    times = {"startTimeUnixNano": str(NOW + number), "endTimeUnixNano": str(NOW + 1000)}
    return json_span(1, number, name="chat", attributes=attributes, status={"code": 2, "message": "no"}, **times)


def use_a_team(check, key):
    check.ask(key, "POST /v1/traces", json_request(chat(1, "Hello " * 300), chat(2, "Hello again")))
    check.ask(key, "POST /v1/traces", json_request(json_span(0, 0)))
    check.ask(key, "POST /v1/logs", {"resourceLogs": [{"scopeLogs": [{"logRecords": [{"traceId": TRACE}, {}]}]}]})
    notes = [{"trace_id": TRACE, "name": f"n{i}", "value": it} for i, it in enumerate(["a", 1.5, True, None])]
    check.ask(key, "POST /v1/annotations", {"annotations": [*notes, notes[0] | {"span_id": SPAN, "comment": "why"}]})
    measures = {"by": ["@call.model"], "interval_ms": 1000, "measures": ["spans", "p95(@tokens)", "min(@absent)"]}
    for search in [
        {},
        {"q": "hello", "limit": 1, "count": True, "fields": ["tokens", "span.root", "gen_ai.input.messages"]},
        {"group_by": "trace", "count_by": ["name"], "sum": ["@tokens"], "histogram_interval_ms": 1000},
        {"limit": 0, "aggregate": measures, "status": "error", "order": "oldest", "start": "2020-01-01T00:00:00Z"},
        {"q": "@absent:hello", "hint": True},
    ]:
        check.ask(key, "POST /v1/search", search)
    check.ask(key, "POST /v1/search", {"q": "(unclosed"}, status=400)
    measures = {"by": ['@input~"H.l"'], "measures": ["spans", "first", "last", "duration_ms"], "offset": 0}
    job = check.ask(key, "POST /v1/jobs", {"search": {"q": "@said:hello", "count": True, "aggregate": measures}})["id"]
    assert check.ask(key, "GET /v1/jobs/{id}?wait_ms=30000", id=job)["state"] == "done"
    check.ask(key, "GET /v1/jobs")
    check.ask(key, "DELETE /v1/jobs/{id}", status=204, id=job)
    trace, span = "/v1/traces/{trace_id}", "/v1/traces/{trace_id}/spans/{span_id}"
    for path in [
        *(trace + it for it in ["", "?view=outline", "?view=outline&limit=1", "/transcript", "/annotations"]),
        *(span + it for it in ["", "/values", "/values?skip=1&limit=1", "/value?field=gen_ai.input.messages&length=9"]),
        span + "/messages",
        *("/v1/fields", "/v1/unsealed", "/v1/annotations", "/healthz", "/readyz", "/metrics"),
    ]:
        check.ask(key, f"GET {path}")
    for path in trace, span:
        check.ask(key, f"GET {path}", accept="application/x-protobuf")
    check.ask(key, f"POST {span}/matches", {"q": "hello"})
    for path in "/v1/export", "/v1/export/annotations":
        check.ask(key, f"POST {path}", {"trace_ids": [TRACE]})


def administer(check):
    def ask(method, path, body=None, **more):
        return check.ask(ADMIN, f"{method} /v1/admin{path}", body, **more)

    for teams in ["acme"], "*":
        across = ask("POST", "/keys", {"name": "incident", "teams": teams})
        check.ask(across["api_key"], "POST /v1/search", {"teams": ["acme"]})
    key = ask("POST", "/teams/{team}/keys", {"scope": "read"})
    key = ask("POST", "/teams/{team}/keys/{id}/rotate", id=key["id"])
    ask("PUT", "/teams/{team}/limits", {"ingest_bytes_per_s": 10**9, "search_cpu_ms_per_s": None})
    ask("POST", "/teams/{team}/retention/preview", {"seconds": 10**6})
    ask("PUT", "/teams/{team}/retention", {"seconds": 10**6})
    for path in "/teams", "/keys", "/log", "/teams/{team}/keys", "/teams/{team}/lost-and-found":
        ask("GET", path)
    ask("PUT", "/log", {"team": None})
    for path in "/teams/{team}/lost-and-found/import", "/teams/{team}/lost-and-found/discard":
        ask("POST", path, {"trace_id": TRACE})
    for path in "/flush", "/compact":
        ask("POST", path)
    status = ask("GET", "/status")
    ask("POST", "/upgrade", {"format": status["format"]})
    ask("POST", "/may-stop/cancel", {"node": status["nodes"][0]["url"]})
    for path, removed in ("/keys/{id}", across), ("/teams/{team}/keys/{id}", key):
        ask("DELETE", path, id=removed["id"])


@takes(8)
def test_the_description_is_valid_and_every_route_keeps_to_it(rig):
    site = rig.single(latency="0", fail=0)
    check = Checker(site)
    key = check.ask(ADMIN, "POST /v1/admin/teams", {"name": "acme"})["api_key"]
    use_a_team(check, key)
    administer(check)
    check.ask(key, "DELETE /v1/traces/{trace_id}")
    check.ask(ADMIN, "DELETE /v1/admin/teams/{team}")
    unused = [route for route, seen in check.statuses.items() if not seen & {200, 204}]
    assert {path.removeprefix("/v1/admin/") for _, path in unused} == ONLY_REFUSED
    for method, path in check.statuses:
        check.ask("wrong", f"{method} {path}", status=401 if path.startswith("/v1/") else 200, id="0")
    expect(not check.faults, "\n".join(it[:300] for it in check.faults))
