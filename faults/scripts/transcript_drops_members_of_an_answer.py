"""docs/api.md, Transcripts: a run's messages are there as they were said.

A model's structured answer in `output.value` looks like a message, and has a score too. The transcript lacks the score.

CONTROL=1 gives the answer a type that is no role.
"""

import json

from rigs.base import CONTROL, Cluster, verdict
from rigs.clients import put, span, transcript

answer = {"type": "verdict" if CONTROL else "ai", "content": "Paid", "score": 0.93}
with Cluster(latency="1-5") as c:
    key = c.team("t")
    put(c, key, [span(1, 1, {"gen_ai.response.model": "m", "output.value": json.dumps(answer)})])
    texts = [text for _, _, text in transcript(c, key, 1)]
verdict(not any("0.93" in text for text in texts), f"the answer is shown as {texts}")
