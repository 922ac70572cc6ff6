"""For the scripts on annotations and following: the cluster of `base`, in which a node may have a wrong clock (it
needs libfaketime).
"""

import subprocess

from rigs.base import Skewed, request


def tid(t):
    return "%032x" % t


def sid(s):
    return "%016x" % s if s else None


def note(trace, name, value, span=None, **more):
    return {"trace_id": tid(trace), "span_id": sid(span), "name": name, "value": value, **more}


class Noted(Skewed):
    def save(s, key, spans, **k):
        return s.must("POST", "/v1/traces", key, request(spans), **k)

    def annotate(s, key, notes, **k):
        return s.must("POST", "/v1/annotations", key, {"annotations": notes}, **k)

    def find(s, key, **body):
        return s.must("POST", "/v1/search", key, body)

    def notes(s, key):
        return s.must("GET", "/v1/annotations", key)["annotations"]

    def cli_env(s, key, nodes=None):
        return {
            **s.env,
            "TIDEWRACK_API_KEY": key,
            "TMPDIR": s.dir,
            "TIDEWRACK_URL": ",".join(f"http://127.0.0.1:{s.ports[i]}" for i in nodes or range(len(s.ports))),
        }

    def cli(s, key, *args, nodes=None, **k):
        return subprocess.run(
            [s.bin, *map(str, args)],
            env=s.cli_env(key, nodes),
            capture_output=True,
            text=True,
            **{"timeout": 150, **k},
            check=False,
        )
