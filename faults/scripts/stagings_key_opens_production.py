"""Promised (docs/promises.md, 6): no team's key sees another team's spans. Nothing says that two clusters need
different secrets, and the recipe of docs/backups.md runs a second one from the same environment.

Two clusters have the same secret, and their own buckets, seeds and admin tokens. One script sets both up: it
creates the team `acme`, with a random Idempotency-Key that was written into the script once.

What goes wrong: both get the same API key, so whoever has staging's reads and deletes production's spans. Revoking
it in staging does not help.

CONTROL=1: the secrets differ.
"""

import os

from rigs.base import CONTROL, verdict
from rigs.members import ADMIN
from rigs.surroundings import Place


class Two(Place):
    def argv(s, i):
        a = super().argv(i)
        a[a.index("--seeds") + 1] = s.peer(i)
        a[a.index("--store-url") + 1] += str(i)
        return a


with Two(1, fail=0) as c:
    c.env["TIDEWRACK_ADMIN_TOKEN"] = "ef" * 32
    if CONTROL:
        c.env["TIDEWRACK_SECRET"] = "12" * 32
    c.start(1)
    c.ready(1)
    once = {"Idempotency-Key": os.urandom(16).hex()}
    production, staging = (
        c.must("POST", "/v1/admin/teams", token, {"name": "acme"}, via=i, headers=once)["api_key"]
        for i, token in enumerate((ADMIN, "ef" * 32))
    )
    c.save(production, range(1, 11), via=0)
    got = c.ids(staging, via=0)
    verdict(
        isinstance(got, set),
        f"staging's key gets {f'{len(got)} of 10 spans' if isinstance(got, set) else f'a {got[0]}'} from production",
    )
