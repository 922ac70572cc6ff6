"""Promised (CONTRACT.md): the request log has "never a secret", and docs/teams.md adds "also ... in pieces". A team
searches for its key, broken in two at each place in turn, as by a line that wraps. It does so again with a span's id
after it. An operator also gives the key in place of a team's name.

What goes wrong: some entries keep all 48 digits, and so does the `cause` of the node's audit line.

CONTROL=1 only searches, for the key in one piece.
"""

import re

from rigs.access import ADMIN, CONTROL, Teams
from rigs.base import untested, verdict, wait

with Teams() as c:
    key, ops = c.make("acme"), c.log_on()
    secret = key[-48:]
    texts = [secret] if CONTROL else [f"{secret[:at]} {secret[at:]}" for at in range(1, 48)]
    for text in texts:
        c.find(key, q=f'alone "{text}"')
        c.find(key, q=f'beside "{text}" 00f067aa0ba902b7')
    if not CONTROL:
        c.ask("POST", "/v1/admin/keys", ADMIN, {"name": "incident", "teams": [key]}, node=0)

    def logged(word):
        hits = c.find(ops, q=f"@tidewrack.team:=acme {word}", limit=100, fields=["tidewrack.query"])["hits"]
        return [re.sub(" ", "", hit["fields"]["tidewrack.query"][0]) for hit in hits]

    if not wait(lambda: len(logged("")) >= 2 * len(texts), 20):
        untested("the searches were not logged")
    kept = [sum(secret in query for query in logged(word)) for word in ("alone", "beside")]
    lines = open(f"{c.dir}/node0.log").read().count(secret)
verdict(
    any(kept) or lines,
    f"of {len(texts)} spellings, {kept[0]} are kept whole alone and {kept[1]} beside an id; {lines} audit lines have it",
)
