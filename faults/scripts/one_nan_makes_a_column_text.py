"""Promise: in `export --table`, a field whose values are all numbers gets a column of doubles (docs/cli.md, Tables).

Each of 100 spans has a double `score`. One is NaN, as an evaluator gives for a case that it can't score. The script
exports them.

Every score in the table is text. So the greatest is "9.5" and not 1000.5. CONTROL=1 leaves the NaN out.
"""

from rigs import base as rig
from rigs.base import CONTROL
from rigs.clients import lines, put, run, span

with rig.Cluster() as c:
    key = c.team("a")
    put(
        c,
        key,
        [
            span(
                i,
                i,
                {
                    "score": float("nan")
                    if i == 50 and not CONTROL
                    else i - 0.5
                    if i < 11
                    else i + 900.5
                    if i == 100
                    else 1.5
                },
            )
            for i in range(1, 101)
        ],
    )
    done = run(c, key, "export", "--table", "jsonl", "--fields", "score")
    scores = [row["score"] for row in lines(done.stdout) if int(row["span_id"], 16) != 50]
    if done.returncode or len(scores) != 99:
        rig.verdict(True, f"status {done.returncode} and {len(scores)} of 99 rows")
    texts = sum(isinstance(score, str) for score in scores)
rig.verdict(texts, f"{texts} of 99 finite scores are text, and the greatest is {max(scores)!r} (sent: 1000.5)")
