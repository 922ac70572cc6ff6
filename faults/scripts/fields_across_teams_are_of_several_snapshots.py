"""Promised (promise 2; docs/teams.md): a request sees one snapshot of each team. If it holds span B, it holds every
span acknowledged before B was sent. A team has 3 MB of field names. A writer saves spans, each with two new fields,
`a.N` and `z.N`. A key across teams lists `/v1/fields` meanwhile.

What goes wrong: each MiB of the reply is read from a new snapshot, so it has a span's `z.N` without its `a.N`.

CONTROL=1 lists with the team's own key.
"""

import os

from rigs.access import CONTROL, Teams
from rigs.base import span, threads, untested, verdict

with Teams() as c:
    acme = c.make("acme")
    key = acme if CONTROL else c.across()["api_key"]
    for n in range(0, 5000, 1000):
        c.save(
            acme,
            [
                span(i + 1, 1, {f"metadata.items.{os.urandom(30).hex()}.status": "ok" for _ in range(8)})
                for i in range(n, n + 1000)
            ],
        )
    c.flush()
    done, torn, sizes = [], [], set()

    def client(i):
        for n in range(12 if i else 20000):
            if i:
                names = c.must("GET", "/v1/fields", key)["fields"]
                a, z = ({name[2:] for name in names if name.startswith(side)} for side in ("a.", "z."))
                torn.append(len(a ^ z))
                sizes.add(len(a))
            elif not done:
                c.save(acme, [span(10**6 + n, 1, {f"a.{n}": 1, f"z.{n}": 1})])
        done.append(i)

    threads(2, client)
    if len(torn) < 12 or len(sizes) < 6:
        untested("too little was saved beside the lists")
verdict(any(torn), f"spans with only one of their two fields, in each of 12 lists: {torn}")
