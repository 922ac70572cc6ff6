"""For the scripts on annotations and following: the cluster of `base`, in which a node may have a wrong clock (it
needs libfaketime).
"""

import glob
import subprocess
import time

from rigs.base import Cluster, call, now, request, untested


def tid(t):
    return "%032x" % t


def sid(s):
    return "%016x" % s if s else None


def note(trace, name, value, span=None, **more):
    return {"trace_id": tid(trace), "span_id": sid(span), "name": name, "value": value, **more}


class Noted(Cluster):
    def __init__(s, clocks=None, **more):
        """clocks: {node: offset}, such as {0: '-40d'}."""
        super().__init__(**more)
        s.clocks = clocks or {}

    def start(s, i):
        env = s.env
        if s.clocks.get(i):
            lib = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or untested("libfaketime is not installed")
            s.env = {**env, "LD_PRELOAD": lib[0], "FAKETIME": s.clocks[i], "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        try:
            return super().start(i)
        finally:
            s.env = env

    def ask(s, method, path, key, body=None, node=None, secs=30, timeout=70):
        """Retries 429s, 503s and broken connections for so long."""
        end = now() + secs
        while True:
            r = call(s.port() if node is None else s.ports[node], method, path, key, body, timeout=timeout)
            if (isinstance(r[0], int) and r[0] not in (429, 503)) or now() > end:
                return r
            time.sleep(0.3)

    def must(s, *a, **k):
        st, r, _ = s.ask(*a, **k)
        if st != 200:
            untested(f"{a[0]} {a[1]} got {st} {r}")
        return r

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
