"""Promise: `GET /openapi.json` describes every route and member (docs/api.md).

The script checks that operations have different ids, as OpenAPI demands, and that a real transcript and a real
trace fit their schemas.

`POST /v1/traces` and `POST /v1/export` share an id, so validators refuse the document. A transcript's `kind` is
declared an object, and a trace as an outline. CONTROL=1 checks the replies of a search and an outline instead.
"""

import collections

from rigs import base as rig
from rigs.base import CONTROL
from rigs.clients import chat, get, put, said

TYPES = {
    "object": dict,
    "array": list,
    "string": str,
    "integer": int,
    "number": (int, float),
    "boolean": bool,
    "null": type(None),
}


def fits(value, schema):
    if "$ref" in schema and not fits(value, spec["components"]["schemas"][schema["$ref"].split("/")[-1]]):
        return False
    types = schema.get("type", list(TYPES))
    if not any(
        isinstance(value, TYPES[it]) for it in ([types] if isinstance(types, str) else types)
    ) or value not in schema.get("enum", [value]):
        return False
    if not all(fits(value, it) for it in schema.get("allOf", [])) or not all(
        any(fits(value, it) for it in schema.get(of, [{}])) for of in ("oneOf", "anyOf") if of in schema
    ):
        return False
    if isinstance(value, list):
        return all(fits(it, schema.get("items", {})) for it in value)
    return (
        not isinstance(value, dict)
        or all(name in value for name in schema.get("required", []))
        and all(fits(value[name], it) for name, it in schema.get("properties", {}).items() if name in value)
    )


with rig.Cluster() as c:
    key = c.team("a")
    put(c, key, [chat(1, 1, [said("user", "Hi")], [said("assistant", "Hello")])])
    spec = get(c, key, "/openapi.json")
    ids = collections.Counter(it["operationId"] for path in spec["paths"].values() for it in path.values())
    faults = [] if CONTROL else [f"{n} operations have the id {name}" for name, n in ids.items() if n > 1]
    one = "/v1/traces/{trace_id}"
    for method, path, more in (
        [("post", "/v1/search", ""), ("get", one, "?view=outline")]
        if CONTROL
        else [("get", one + "/transcript", ""), ("get", one, "")]
    ):
        reply = get(c, key, path.format(trace_id="%032x" % 1) + more, method.upper(), {} if method == "post" else None)
        if not fits(reply, spec["paths"][path][method]["responses"]["200"]["content"]["application/json"]["schema"]):
            faults.append(f"the reply of {path} does not fit its schema")
rig.verdict(faults, "; ".join(faults) or "both replies fit")
