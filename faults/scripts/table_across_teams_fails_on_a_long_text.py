"""Promise: `export --table` writes a row for each span that a search matches, with whole texts (docs/cli.md, Tables),
and a search with a key across teams covers all its teams (docs/teams.md).

Two teams have a span each. The script exports a table of `span.team` and `output` with a key across both.

If any text has over 2,000 bytes, the command fails with a 400 that asks for one team. CONTROL=1 has texts of 1,000
bytes.
"""

from rigs import base as rig
from rigs.base import CONTROL, untested
from rigs.clients import lines, put, run, span

with rig.Cluster() as c:
    texts = {team: (team + " ") * (500 if CONTROL else 1500) for team in "ab"}
    for team, text in texts.items():
        put(c, c.team(team), [span(1, 1, {"output.value": text})])
    st, made, _ = c.admin("POST", "/keys", {"name": "incident", "teams": list(texts)})
    if st != 200:
        untested(f"no key across teams: {st}")
    done = run(c, made["api_key"], "export", "--table", "jsonl", "--fields", "span.team,output")
    print(done.stderr.decode().strip())
    rows = {row["span.team"]: row["output"] for row in lines(done.stdout)}
rig.verdict(
    done.returncode or rows != texts,
    f"status {done.returncode}, and {sum(rows.get(t) == texts[t] for t in texts)} of 2 rows are right",
)
