"""Promised (docs/admin-api.md): `ingested_bytes` is "the uncompressed protobuf of all saved requests". Limits count
"as in ingested_bytes, so before compression" (docs/teams.md).

Two teams send the same 20 requests, one plain and one with gzip. Each request is like an SDK's: one resource of 2
KB, and six scopes with a small span each.

What goes wrong: the plain requests count their resource once for each scope, and so several times their size. The
gzipped ones count their size.

CONTROL=1: the six spans share one scope.
"""

import gzip

from rigs.base import E, kv, ld, prose, span, untested, verdict
from rigs.many import Many


def body(n):
    spans = [span(n + 1, 6 * n + i + 1, {"text": prose(30)}) for i in range(6)]
    scopes = [b"".join(spans)] if E("CONTROL") else spans
    resource = kv("service.name", "svc", 1) + b"".join(kv(f"k8s.pod.label.l{i}", "v" * 45, 1) for i in range(30))
    return ld(
        1, ld(1, resource) + b"".join(ld(2, ld(1, ld(1, f"library{i}")) + scope) for i, scope in enumerate(scopes))
    )


with Many(3, apart=False) as c:
    bodies = [body(n) for n in range(20)]
    sent = sum(map(len, bodies))
    plain, packed = c.team("plain"), c.team("packed")
    for b in bodies:
        if c.put(plain, b)[0] != 200 or c.put(packed, gzip.compress(b), headers={"Content-Encoding": "gzip"})[0] != 200:
            untested("a write was refused")
    got = {team: c.info(team)["ingested_bytes"] for team in ("plain", "packed")}
    verdict(
        any(abs(n - sent) > sent / 10 for n in got.values()),
        f"each team sent {sent} bytes of protobuf; ingested_bytes {got}",
    )
